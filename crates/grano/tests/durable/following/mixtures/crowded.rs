//! Followers beside all that can hold a move up or meet it, with no fault.
//!
//! No reference breaks, every accepted one-way message starts in order, no recipient overtakes, and no object has two
//! instances.

use super::*;
use crate::following::cutting::{Account, instances_at_once};

const TENANTS: [(&str, usize); 3] = [("carol", 0), ("dave", 0), ("erin", 1)];
const STEP: Duration = Duration::from_millis(100);

struct Witness;

#[grano::object]
impl Witness {
    pub async fn sees(&self, diary: Ref<Diary>, who: String, number: u32) -> Result<bool> {
        diary.has(who, number).await
    }
}

#[derive(Clone, Copy, Debug)]
enum Hindrance {
    Backlog(u64),
    LongCall,
    LargeReplies,
    LateSave,
    SlowDeposit(u64),
    /// This tenant moves to this node.
    Move(usize, usize),
}

/// One holder's one-way messages to one tenant's diary.
#[derive(Debug)]
struct Stream {
    tenant: usize,
    route: Route,
    /// The ring's node that she is on, if any.
    place: Option<usize>,
    /// Present if she hands the diary on after each, with her recipient's place.
    recipient: Option<Option<usize>>,
    begins: Duration,
}

struct Crowd {
    ring: Ring,
    /// Each tenant's for its diary and its case.
    tickets: Vec<[grano::Ticket; 2]>,
    account: grano::Ticket,
}

impl Crowd {
    async fn start(seed: u64, account: &str) -> Result<Self> {
        let (ring, mut tickets) = (Ring::start_on(Network::seeded(seed)).await?, Vec::new());
        for (name, home) in TENANTS {
            let tenant = ring.node(home).peer(name).await?;
            if name != "carol" {
                tenant.create("diary", Diary::default()).await?;
            }
            let grants = [
                tenant.mint::<Diary>("diary").outright().await?,
                tenant.mint::<Case>("case").outright().await?,
            ];
            tickets.push(grants.map(Grant::into_ticket));
        }
        let account = ring.grant::<Account>(account).await?.into_ticket();
        Ok(Self { ring, tickets, account })
    }

    async fn peer_at(&self, place: Option<usize>) -> Peer {
        match place {
            Some(node) => self.ring.node(node).transient_peer(),
            None => self.ring.network.peer().await,
        }
    }

    /// Returns the reference and what it has accepted, unless a call that fetches it was cut short or refused.
    async fn write(&self, who: String, stream: &Stream) -> Result<Option<(Ref<Diary>, Vec<u32>)>> {
        let (holder, [ticket, case]) = (self.peer_at(stream.place).await, &self.tickets[stream.tenant]);
        let mut witness = None;
        if let Some(place) = stream.recipient {
            let recipient = self.peer_at(place).await;
            witness = Some(give(&recipient, &recipient.host(Witness), &holder).await?);
        }
        sleep(stream.begins).await;
        let fetching = async {
            match stream.route {
                Route::OwnShare => holder.open::<Case>(case).await?.diary("diary").await,
                Route::HandedOff => give(&self.ring.bob, &self.ring.bob.open(ticket).await?, &holder).await,
                _ => holder.open::<Diary>(ticket).await,
            }
        };
        let diary = match fetching.await {
            Err(error) if matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::Overloaded) => {
                return Ok(None);
            }
            diary => diary?,
        };
        let (mut accepted, mut sightings) = (Vec::new(), Vec::new());
        for number in 0..70 {
            match diary.oneway().write(&who, number) {
                Ok(()) => {
                    accepted.push(number);
                    sightings.extend(witness.iter().map(|it| it.sees(&diary, &who, number)));
                }
                Err(error) if error.kind() == ErrorKind::Overloaded => {}
                Err(error) => return Err(error),
            }
            sleep(STEP).await;
        }
        match join_all(sightings).await.iter().position(|it| *it == Ok(false)) {
            Some(place) => Err(grano::Error::failed(format!("her recipient overtook {}", accepted[place]))),
            None => Ok(Some((diary, accepted))),
        }
    }

    /// Returns the reference that it has used. Its calls may be interrupted or refused, but it must not break.
    async fn hinder(
        &self,
        hindrance: Hindrance,
        place: Option<usize>,
        begins: Duration,
    ) -> Result<Ref<Diary>> {
        let caller = self.peer_at(place).await;
        let diary = caller.open::<Diary>(&self.tickets[0][0]).await?;
        sleep(begins).await;
        match hindrance {
            Hindrance::Backlog(millis) => {
                drop(diary.stall(millis));
                join_all((0..20).map(|number| diary.write("backlog", number))).await;
            }
            Hindrance::LongCall => _ = timeout(10 * SECOND, diary.never()).await,
            Hindrance::LargeReplies => {
                for _ in 0..8 {
                    tokio::join!(diary.scan(2_000_000usize), sleep(SECOND / 2)).0.ok();
                }
            }
            Hindrance::LateSave => _ = timeout(10 * SECOND, diary.toil(600)).await,
            Hindrance::SlowDeposit(millis) => {
                let _ = caller.open::<Account>(&self.account).deposit(1, millis).await;
                let _ = caller.open::<Account>(&self.account).deposit(1, 0).await;
            }
            Hindrance::Move(tenant, to) => {
                let (name, home) = TENANTS[tenant];
                let node = self.ring.node(home);
                if let Some(peer) = node.hosted_peers().iter().find(|it| it.name() == Some(name)) {
                    let _may_be_refused = node.move_peer(peer, self.ring.node(to).key()).await;
                }
            }
        }
        Ok(diary)
    }
}

/// Returns what went wrong.
pub(super) async fn mix(seed: u64) -> Result<Vec<String>> {
    let (mut random, account) =
        (StdRng::seed_from_u64(seed), format!("{:?} {seed}", std::thread::current().id()));
    let (it, change) = (Crowd::start(seed, &account).await?, CHANGES[seed as usize % CHANGES.len()]);
    let first_node = usize::from(matches!(change, Change::Restart));
    let place = |random: &mut StdRng| {
        random.random::<bool>().then(|| [0, 0, 1, 2][random.random_range(2 * first_node..4)])
    };
    let millis = |random: &mut StdRng, range| Duration::from_millis(random.random_range(range));
    let streams = Vec::from_iter((0..8).map(|_| Stream {
        tenant: [0, 0, 1, 2][random.random_range(..4usize)],
        route: [Route::Ticket, Route::OwnShare, Route::HandedOff][random.random_range(..3usize)],
        place: place(&mut random),
        recipient: random.random::<bool>().then(|| place(&mut random)),
        begins: millis(&mut random, 0..5_500),
    }));
    let mut hindrances = Vec::new();
    for hindrance in [
        Hindrance::Backlog(random.random_range(0..9_000)),
        Hindrance::LongCall,
        Hindrance::LargeReplies,
        Hindrance::LateSave,
        Hindrance::SlowDeposit(random.random_range(0..9_000)),
        Hindrance::Move(1, random.random_range(1..3)),
        Hindrance::Move(2, 2 * random.random_range(0..2)),
    ] {
        let latest = if let Hindrance::Move(..) = hindrance { 5_500 } else { 1_100 };
        let drawn = (hindrance, place(&mut random), millis(&mut random, 500..latest));
        hindrances.extend(random.random_ratio(2, 5).then_some(drawn));
    }
    if random.random() {
        it.ring.slow_disks();
    }

    let leaving = async {
        sleep(SECOND).await;
        it.ring.leave(change).await
    };
    let writing = join_all(streams.iter().enumerate().map(|(who, stream)| it.write(who.to_string(), stream)));
    let hindering =
        join_all(hindrances.iter().map(|&(hindrance, place, begins)| it.hinder(hindrance, place, begins)));
    let all = async { tokio::join!(leaving, writing, hindering) };
    let (left, written, hindered) = timeout(300 * SECOND, all).await.expect("nothing hangs");

    let mut faults = Vec::from_iter(left.err().map(|error| format!("{error:?}")));
    for (who, (stream, written)) in streams.iter().zip(written).enumerate() {
        let checking = async {
            let Some((diary, accepted)) = written? else { return Ok(()) };
            let started = numbers_of(&diary.lines().await?, &who.to_string());
            let wrong = || grano::Error::failed(format!("{started:?} started of {accepted:?}"));
            (started == accepted).then_some(()).ok_or_else(wrong)
        };
        faults.extend(checking.await.err().map(|error| format!("{stream:?}: {error:?}")));
    }
    for (hindrance, diary) in hindrances.iter().zip(hindered) {
        let outcome = async { diary?.has("nobody", 0).await }.await;
        faults.extend(outcome.err().map(|error| format!("{hindrance:?}: {error:?}")));
    }
    faults.extend((instances_at_once(&account) > 1).then(|| "an account had two instances".into()));
    for node in it.ring.nodes.iter().flatten() {
        node.close().await;
    }
    Ok(faults.into_iter().map(|fault| format!("seed {seed}, {change:?}, {hindrances:?}: {fault}")).collect())
}
