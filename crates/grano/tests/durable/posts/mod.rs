//! Messages that are saved with their turn.

mod alarms;
mod deputies;
mod faults;
mod guests;
mod kills;
mod letters;
mod repeats;

use std::rc::Rc;
use std::time::{Duration, SystemTime};

use grano::testing::Network;
use grano::{
    Any, CallKey, Data, Error, ErrorKind, Forward, Node, NodeBuilder, Peer, Post, Promise, Ref, Result,
    SavedRef, Table, This, Ticket, Value,
};

use crate::objects::eventually;
use crate::sites::Site;

/// Writes down what it is posted, and posts to one other bureau.
#[derive(Default, Data)]
pub struct Bureau {
    notes: Table<u32, String>,
    other: Option<SavedRef<Bureau>>,
}

#[grano::object]
impl Bureau {
    pub async fn link(this: &This<Self>, other: Ref<Bureau>) -> Result<()> {
        Self::lend(this, Ref::outright(&other)).await
    }

    /// It ends with the caller's access.
    pub async fn lend(this: &This<Self>, other: Ref<Bureau>) -> Result<()> {
        let other = Ref::save(&other).await?;
        this.update(|bureau| bureau.other = Some(other)).await
    }

    pub fn other(&self) -> Promise<Bureau> {
        self.other.as_ref().unwrap().get()
    }

    pub fn pass(&self, text: String) -> Forward<()> {
        self.other().forward().note(text)
    }

    pub fn unlink(&mut self) {
        self.other = None;
    }

    pub fn note(&mut self, text: String) -> Result<(), &str> {
        let note = match &*text {
            "whose" => format!("{:?}", grano::grant()),
            "may mint" => grano_vat::turn::membranes().is_ok().to_string(),
            "too large" => "x".repeat(9 << 20),
            _ => text,
        };
        self.notes.insert(self.notes.len() as u32, note.clone());
        assert_ne!(note, "panic");
        if note == "fail" { Err("as asked") } else { Ok(()) }
    }

    pub fn notes(&self) -> Vec<&str> {
        self.notes.values().map(|it| &**it).collect()
    }

    #[post]
    fn returned(&mut self, text: String) {
        self.notes.insert(self.notes.len() as u32, format!("returned {text}"));
    }

    fn letter(&self, text: &str) -> Post {
        self.other.as_ref().unwrap().post().note(text).if_undelivered(grano::post::<Self>().returned(text))
    }

    pub fn tell(&mut self, text: String) -> Result<()> {
        self.letter(&text).send()
    }

    pub async fn tell_in_an_update(this: &This<Self>, text: String) -> Result<()> {
        this.update(|bureau| bureau.letter(&text).send()).await?
    }

    pub async fn tell_once_deleted(this: &This<Self>, text: String) -> Result<()> {
        Peer::current().unwrap().delete::<Self>(&grano::key().unwrap()).await?;
        Self::tell_in_an_update(this, text).await
    }

    /// Its receiver refuses the empty key as `Invalid`.
    pub fn tell_nonsense(&mut self) -> Result<()> {
        self.other.as_ref().unwrap().post().remind_once(CallKey::new(""), SystemTime::UNIX_EPOCH, 0u32).send()
    }

    pub fn tell_and_panic(&mut self, text: String) {
        self.letter(&text).send().unwrap();
        panic!("as asked");
    }

    pub fn tell_at(&mut self, time: SystemTime, text: String) -> Result<()> {
        self.letter(&text).at(time).send()
    }

    pub fn tell_as_a_reader(&self) -> Result<()> {
        self.letter("").send()
    }

    /// Returns how many were taken before the first refusal.
    pub fn flood(&mut self, bytes: usize, is_timed: bool) -> usize {
        let post = || {
            if is_timed {
                self.letter(&"x".repeat(bytes)).after(DAY)
            } else {
                self.letter(&"x".repeat(bytes))
            }
        };
        std::iter::repeat_with(|| post().send()).take_while(Result::is_ok).count()
    }

    pub fn remind(&mut self, time: SystemTime, text: String, is_outright: bool) -> Result<()> {
        let own = grano::post::<Self>();
        let post = own.note(&text).at(time).if_undelivered(own.returned(&text));
        if is_outright { post.outright() } else { post }.send()
    }

    pub fn book(&mut self, time: SystemTime) -> Result<()> {
        self.remind(time + Duration::from_secs(1), "lock".into(), true)?;
        self.remind(time, "unlock".into(), false)
    }

    /// Each `ballast` is a note of 3 MiB.
    pub fn remind_once(&mut self, #[once] key: CallKey, time: SystemTime, ballast: u32) -> Result<()> {
        (0..ballast).for_each(|row| _ = self.notes.insert(row, "x".repeat(3 << 20)));
        self.remind(time, "once".into(), false)
    }

    /// Rings again and again, under the access of its first caller.
    pub fn tick(&mut self) -> Result<()> {
        self.notes.insert(self.notes.len() as u32, "tick".into());
        let own = grano::post::<Self>();
        own.tick().after(DAY).if_undelivered(own.returned("tick")).send()
    }

    /// Posts this to itself until it has a note.
    pub fn spin(&mut self) -> Result<()> {
        if self.notes.is_empty() { grano::post::<Self>().spin().send() } else { Ok(()) }
    }

    pub fn post_by_name(&mut self, method: String, arguments: Vec<Value>) -> Result<()> {
        grano::post::<Any>().call(&method, &arguments).send()
    }
}

/// It is not saved, so it takes no posts.
pub struct Slate;

#[grano::object]
impl Slate {
    pub fn note(&mut self, _text: String) {}
}

const DAY: Duration = Duration::from_secs(86_400);

/// Longer than any pause between two tries, and than a round of tidying.
const A_WHILE: Duration = Duration::from_secs(20);

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Bureau>().allow_saved_refs::<Bureau>().restore(|_| Ok(Slate)).allow_saved_refs::<Slate>()
}

/// A tenant with one bureau, on a node with no keepers.
struct Home {
    site: Site,
    node: Node,
    peer: Peer,
    network: Rc<Network>,
}

impl Home {
    async fn new(network: &Rc<Network>) -> Result<Self> {
        let site = Site::new();
        let node = network.node(site.builder()).await?;
        let peer = node.peer("owner").await?;
        peer.create("bureau", Bureau::default()).await?;
        Ok(Self { site, node, peer, network: network.clone() })
    }

    async fn start(&mut self) -> Result<()> {
        self.node = self.network.node(self.site.builder()).await?;
        self.peer = self.node.peer("owner").await?;
        Ok(())
    }

    async fn restart(&mut self, meanwhile: fn(&Site)) -> Result<()> {
        self.node.close().await;
        meanwhile(&self.site);
        self.start().await
    }

    async fn bureau(&self) -> Ref<Bureau> {
        self.peer.load("bureau").await.unwrap()
    }

    async fn share(&self) -> Result<Ticket> {
        Ok(self.peer.mint::<Bureau>("bureau").outright().await?.into_ticket())
    }

    fn skip(&self, time: Duration) {
        self.network.set_date(&self.node, self.time_in(time));
    }

    fn time_in(&self, time: Duration) -> SystemTime {
        self.network.date(&self.node) + time
    }

    /// Waits for these, and then for any more.
    async fn assert_notes(&self, expected: &[&str]) {
        let notes = async || self.bureau().await.notes().await.unwrap();
        eventually("the notes arrive", async || {
            self.bureau().await.notes().await.is_ok_and(|notes| notes.len() >= expected.len())
        })
        .await;
        tokio::time::sleep(A_WHILE).await;
        assert_eq!(notes().await, expected);
    }

    async fn failures(&self) -> Vec<(String, ErrorKind)> {
        let failed = self.peer.failed_posts(None, 100).await.unwrap();
        let mut failed: Vec<_> = failed.into_iter().map(|it| (it.method, it.error.kind())).collect();
        failed.sort_by_key(|(_, kind)| *kind as u8);
        failed
    }
}

/// Carol's bureau, which posts to Dave's under the grant of that ticket.
async fn linked() -> Result<(Rc<Network>, Home, Home, Ticket)> {
    let network = Rc::new(Network::new());
    let (carol, dave) = (Home::new(&network).await?, Home::new(&network).await?);
    let ticket = dave.share().await?;
    carol.bureau().await.link(carol.peer.open::<Bureau>(&ticket)).await?;
    Ok((network, carol, dave, ticket))
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(result: Result<T>, text: &str) {
    assert!(result.as_ref().is_err_and(|error: &Error| error.message().contains(text)), "{result:?}");
}
