//! Users who have logged in do anything at random, while tenants move and nodes stop. Nobody's authority may grow.
//!
//! The simulator's search has no ledger, and so no logins, tickets or saved references. As there, each reference has a
//! *ceiling* from how its holder came by it, which knows nothing of gates. `GRANO_WALKS=100..200` takes other seeds.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Error, GrantId, Peer, Ref, Result, Ticket};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::MINUTE;
use crate::ring::{Book, Ring};

/// Each has a book, which links to the next one's. Carol and Erin start on one node.
const HOSTS: [(&str, usize); 4] = [("carol", 0), ("erin", 0), ("dave", 1), ("gina", 2)];

#[derive(Clone, Debug)]
struct Ceiling {
    /// Whose book it is.
    host: usize,
    may_edit: bool,
    until: Instant,
    /// It ends with any of these.
    grants: Vec<GrantId>,
    logins: Vec<Login>,
    history: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
struct Login {
    id: GrantId,
    until: Instant,
    host: usize,
    user: &'static str,
}

/// How to come by a reference, now or after a break.
#[derive(Clone)]
enum Source {
    Live(Peer, Ref<Book>),
    Ticket(Ticket),
    /// The ticket of a book that has saved it.
    Saved(Ticket),
    /// That of a book which has been subscribed.
    Heard(Ticket),
}

struct Walk {
    ring: Ring,
    random: StdRng,
    owners: Vec<Ticket>,
    accounts: Vec<GrantId>,
    held: Vec<(Source, Ceiling)>,
    /// With their hosts.
    revocable: Vec<(usize, GrantId)>,
    revoked: HashSet<GrantId>,
    moving: Option<JoinHandle<Result<()>>>,
    counts: BTreeMap<&'static str, u32>,
}

async fn soon<T>(work: impl IntoFuture<Output = Result<T>>) -> Result<T> {
    timeout(MINUTE * 2, work).await.unwrap_or_else(|_| Err(Error::failed("no answer")))
}

impl Walk {
    async fn new(seed: u64) -> Result<Self> {
        let ring = Ring::start_on(Network::seeded(seed), true).await?;
        let (mut owners, mut accounts) = (Vec::new(), Vec::new());
        for (name, node) in HOSTS {
            let host = ring.node(node).peer(name).await?;
            if host.load::<Book>("book").await.is_err() {
                host.create("book", Book::default()).await?;
            }
            owners.push(host.mint::<Book>("book").outright().await?.into_ticket());
            accounts.push(host.mint::<Book>("book").label(name).outright().await?.id());
        }
        for (index, owner) in owners.iter().enumerate() {
            ring.open(owner).link(ring.open(&owners[(index + 1) % HOSTS.len()]), true).await?;
        }
        let (held, revocable, revoked, moving, counts) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        Ok(Self { ring, random, owners, accounts, held, revocable, revoked, moving, counts })
    }

    fn below(&mut self, count: usize) -> usize {
        self.random.random_range(..count)
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn owner(&self, host: usize) -> Ref<Book> {
        self.ring.open(&self.owners[host])
    }

    /// The tenant, and the node that serves it.
    fn find(&self, host: usize) -> Result<(Peer, usize)> {
        let at = |node| {
            let peers = self.ring.node(node).hosted_peers();
            Some((peers.into_iter().find(|it| it.key() == self.owners[host].host())?, node))
        };
        (0..3).find_map(at).ok_or_else(|| Error::failed("nobody serves it"))
    }

    /// A client, or a peer beside some of the hosts.
    fn anybody(&mut self) -> Peer {
        match self.below(6) {
            node @ 0..3 => self.ring.node(node).transient_peer(),
            3 => self.ring.bob.clone(),
            _ => self.ring.alice.clone(),
        }
    }

    /// A book of no interest, at any host.
    async fn spare_book(&mut self) -> Result<(usize, Ticket)> {
        let (index, key) = (self.below(HOSTS.len()), self.random.random::<u64>().to_string());
        let (host, _) = self.find(index)?;
        host.create(&key, Book::default()).await?;
        Ok((index, host.mint::<Book>(&key).label("guest").outright().await?.into_ticket()))
    }

    async fn fetch(&mut self, source: &Source) -> Result<(Peer, Ref<Book>)> {
        let holder = self.anybody();
        let book = match source {
            Source::Live(holder, book) => return Ok((holder.clone(), book.clone())),
            Source::Ticket(ticket) => holder.open(ticket).await?,
            Source::Saved(ticket) => holder.open::<Book>(ticket).linked().await?,
            Source::Heard(ticket) => {
                holder.open::<Book>(ticket).heard().await?.ok_or_else(|| Error::failed("no news"))?
            }
        };
        Ok((holder, book))
    }

    async fn log_in(&mut self, host: usize, account: GrantId, user: &'static str) -> Result<(Ticket, Login)> {
        let lifetime = MINUTE * self.random.random_range(2..20);
        let ticket = self.owner(host).log_in(account, lifetime).await?;
        let login = Login { id: ticket.grant_id(), until: Instant::now() + lifetime, host, user };
        self.revocable.push((host, login.id));
        Ok((ticket, login))
    }

    /// Each host has one user, who goes by its name.
    async fn arrive(&mut self) -> Result<()> {
        let host = self.below(HOSTS.len());
        let (ticket, login) = self.log_in(host, self.accounts[host], HOSTS[host].0).await?;
        let (until, grants) = (Instant::now() + MINUTE * 100_000, Vec::new());
        let history = vec![format!("login at {host}")];
        let ceiling = Ceiling { host, may_edit: true, until, grants, logins: vec![login], history };
        self.held.push((Source::Ticket(ticket), ceiling));
        Ok(())
    }

    /// Makes a reference from another, mostly from a recent one.
    async fn derive(&mut self) -> Result<()> {
        let index = self.held.len().saturating_sub(1 + self.random.random_range(..16usize));
        let (source, mut ceiling) = self.held.get(index).cloned().ok_or_else(|| Error::failed("none"))?;
        let (holder, book) = self.fetch(&source).await?;
        let (live, next) = (|it| Source::Live(holder.clone(), it), (ceiling.host + 1) % HOSTS.len());
        let (what, source) = match self.below(14) {
            0 => {
                ceiling.may_edit = false;
                ("narrowed", live(book.narrow(Book::VIEWER)))
            }
            1 => {
                let lifetime = Duration::from_secs(self.random.random_range(10..600));
                ceiling.until = ceiling.until.min(Instant::now() + lifetime);
                ("expiring", live(book.expires_in(lifetime)))
            }
            2 => ("itself", live(book.itself().await?)),
            3 => ("itself outright", live(book.itself_outright().await?)),
            4 | 5 => {
                ceiling.host = next;
                ("child", live(book.linked().await?))
            }
            6 => {
                let mut books = book.books().await?;
                books.next().await?;
                ceiling.host = next;
                ("streamed", live(books.next().await?.expect("it has two")))
            }
            7 | 8 => {
                let other = self.anybody();
                let given = give(&holder, &book, &other).await?;
                ("given", Source::Live(other, given))
            }
            9 => {
                let may_edit = self.below(3) > 0;
                let ticket = book.share(if may_edit { Book::EDITOR } else { Book::VIEWER }).await?;
                (ceiling.may_edit, ceiling.logins) = (ceiling.may_edit && may_edit, Vec::new());
                ceiling.grants.push(ticket.grant_id());
                self.revocable.push((ceiling.host, ticket.grant_id()));
                ("minted", Source::Ticket(ticket))
            }
            10 => {
                let (folder, before) = (self.spare_book().await?.1, self.owner(ceiling.host).shares().await?);
                holder.open::<Book>(&folder).link(&book, true).await?;
                if !std::mem::take(&mut ceiling.logins).is_empty() {
                    let mut listed = self.owner(ceiling.host).shares().await?;
                    listed.retain(|it| !before.contains(it));
                    assert!(!listed.is_empty(), "it is not listed: {ceiling:?}");
                    // An earlier step that failed may have landed meanwhile.
                    if let [share] = listed[..] {
                        ceiling.grants.push(share);
                        self.revocable.push((ceiling.host, share));
                    }
                }
                ("saved", Source::Saved(folder))
            }
            11 | 12 => {
                let (host, folder) = self.spare_book().await?;
                holder.open::<Book>(&folder).hear(&book).await?;
                let (ticket, login) = self.log_in(host, folder.grant_id(), "guest").await?;
                ceiling.logins.push(login);
                let (guest, left) = self.fetch(&Source::Heard(ticket)).await?;
                ("left for a guest", Source::Live(guest, left))
            }
            _ => {
                let (_, watcher) = self.spare_book().await?;
                book.watch(holder.open::<Book>(&watcher).await?).await?;
                self.owner(ceiling.host).announce().await?;
                sleep(MINUTE / 60).await;
                ("heard", Source::Heard(watcher))
            }
        };
        self.count(what);
        ceiling.history.push(what.into());
        self.held.push((source, ceiling));
        Ok(())
    }

    async fn revoke(&mut self, (host, id): (usize, GrantId)) -> Result<()> {
        self.owner(host).revoke(id).await?;
        self.revoked.insert(id);
        Ok(())
    }

    async fn finish_moving(&mut self) {
        if let Some(moving) = self.moving.take()
            && moving.await.unwrap().inspect_err(|error| println!("it did not move: {error}")).is_ok()
        {
            self.count("moved");
        }
    }

    async fn disturb(&mut self) -> Result<()> {
        self.finish_moving().await;
        let (host, other) = (self.below(HOSTS.len()), self.below(3));
        let (peer, node) = self.find(host)?;
        let way = self.below(5);
        println!("disturbance {way} of host {host} at node {node}, with node {other}");
        let what = match way {
            0 | 1 => {
                let (home, next) = (self.ring.node(node).clone(), self.ring.node(other).key());
                // The next steps meet it.
                self.moving = Some(tokio::spawn(async move { soon(home.move_peer(&peer, next)).await }));
                self.held.iter_mut().for_each(|it| it.1.history.push(format!("({host} moves to {other})")));
                return Ok(());
            }
            2 => {
                let backup = peer.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
                let home = self.ring.node(node);
                home.withdraw_peer(HOSTS[host].0)
                    .await?
                    .ok_or_else(|| Error::failed("a keeper serves it"))?;
                let (restore, end) = (
                    async || home.restore_peer().append(&backup).await?.finish().await,
                    Instant::now() + MINUTE * 5,
                );
                // It is refused while a node that has just started is not serving yet.
                let restored = loop {
                    match restore().await {
                        Err(_) if Instant::now() < end => sleep(MINUTE / 12).await,
                        outcome => break outcome,
                    }
                };
                restored.expect("it is restored").reopen_all().await.expect("its grants reopen");
                "restored"
            }
            _ => {
                let stopping = self.ring.nodes[node].take().expect("it is running");
                if way == 3 {
                    stopping.shutdown().await;
                } else {
                    self.ring.network.kill(&stopping);
                    stopping.close().await;
                }
                drop(stopping);
                sleep(MINUTE / 12 * self.random.random_range(0..4)).await;
                self.ring.network.heal();
                self.ring.start_node(node).await.expect("it starts again");
                if way == 3 { "restarted" } else { "killed" }
            }
        };
        self.count(what);
        let event = format!("({host} is {what} at {node})");
        self.held.iter_mut().for_each(|it| it.1.history.push(event.clone()));
        sleep(MINUTE / 6 * self.random.random_range(0..3)).await;
        for host in 0..HOSTS.len() {
            drop(soon(self.owner(host).announce()).await);
        }
        Ok(())
    }

    /// Returns whether it could be read.
    async fn judge(&mut self, index: usize) -> bool {
        let (source, ceiling) = self.held[index].clone();
        let now = Instant::now();
        let has_ended = now > ceiling.until
            || ceiling.logins.iter().any(|it| now > it.until || self.revoked.contains(&it.id))
            || ceiling.grants.iter().any(|it| self.revoked.contains(it));
        self.count(if has_ended { "tried after its end" } else { "tried" });
        let Ok((_, book)) = soon(self.fetch(&source)).await else { return false };
        let (user, edit) = tokio::join!(soon(book.user()), soon(book.edit()));
        assert!(!has_ended || user.is_err() && edit.is_err(), "it outlasted its end: {ceiling:?}");
        assert!(ceiling.may_edit || edit.is_err(), "a viewer has edited: {ceiling:?}");
        let Ok((user, _)) = user else { return false };
        let hers = match ceiling.logins[..] {
            [login] if login.host == ceiling.host => Some(login.user),
            _ => None,
        };
        assert!(user.is_none() || user.as_deref() == hers, "it names {user:?}: {ceiling:?}");
        self.count(if edit.is_ok() { "edited" } else { "only read" });
        user.inspect(|_| self.count("named"));
        true
    }

    async fn run(&mut self) -> Result<()> {
        for _ in 0..150 {
            // Any step may fail, since a break or a refusal gives nobody anything.
            drop(match self.below(40) {
                0..4 => soon(self.arrive()).await,
                4..7 => self.disturb().await.inspect_err(|error| println!("it was not disturbed: {error}")),
                7..9 if !self.revocable.is_empty() => {
                    let index = self.below(self.revocable.len());
                    soon(self.revoke(self.revocable[index])).await
                }
                _ => soon(self.derive()).await,
            });
            for _ in 0..self.held.len().min(3) {
                let index = self.below(self.held.len());
                self.judge(index).await;
            }
        }
        self.finish_moving().await;
        sleep(MINUTE).await;
        // She logs out everywhere, and then revokes what is listed. That must leave nothing.
        for login in self.held.clone().into_iter().flat_map(|(_, ceiling)| ceiling.logins) {
            if !self.revoked.contains(&login.id) {
                self.revoke((login.host, login.id)).await?;
            }
        }
        for index in 0..self.held.len() {
            self.judge(index).await;
        }
        for host in 0..HOSTS.len() {
            for share in self.owner(host).shares().await? {
                self.revoke((host, share)).await?;
            }
        }
        for index in 0..self.held.len() {
            assert!(!self.judge(index).await, "it is in no listing: {:?}", self.held[index].1);
        }
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn authority_never_grows_through_logins_records_and_moves() -> Result<()> {
    let seeds = std::env::var("GRANO_WALKS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("it is a range");
    let mut counts = BTreeMap::<_, u32>::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut walk = Walk::new(seed).await?;
        walk.run().await?;
        walk.counts.iter().for_each(|(what, count)| *counts.entry(*what).or_default() += count);
        for node in walk.ring.nodes.iter().flatten() {
            node.close().await;
        }
    }
    println!("{counts:?}");
    for what in ["edited", "named", "tried after its end"] {
        assert!(counts.contains_key(what), "nothing was {what}");
    }
    Ok(())
}
