//! First meetings. The main nodes have all met, so their hand-offs never travel with a handshake.
//!
//! A *stranger* is a short-lived node. An *usher* hands it objects of hosts that it has no link with: the main nodes, and
//! this process's *outpost*, which is killed often and has a relay of its own. The stranger's links end as soon as they
//! are idle, so the next hand-off may meet a link's end.

mod outpost;
mod relay;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use grano::{Config, Node, Peer, Ref, Reply, Ticket};
use tokio::time::sleep;

pub use self::outpost::serve as serve_outpost;
use self::relay::{Fate, Relay};
use super::client::{self, Pass, millis_below, noted, roll};
use super::handle::{Gift, Handle, log_answer};
use super::objects::{Cell, Desk, me};
use super::{Phase, Spec};
use crate::record::{Authority, Event, Origin, Stay, log, new_id};

pub async fn run(spec: &Spec) -> Result<()> {
    if spec.strangers == 0 {
        return Ok(());
    }
    let twin = Node::builder().key(outpost::key(spec)).config(config(spec)).threads(1);
    let twin = twin.dial_policy(outpost::DIALS).start().await?;
    let relay = Relay::start(twin.local_addr()).await?;
    let usher = Node::builder().cert_ttl(spec.cert_ttl).threads(1).temporary().restore(|_| Ok(Usher));
    let usher = usher.listen("127.0.0.1:0").await?;
    let door =
        usher.peer("usher").await?.mint::<Usher>("usher").outright().first_contact().await?.into_ticket();
    let strangers = (0..spec.strangers).map(|_| async {
        spec.folder.reached(Phase::Load).await;
        while !client::is_resting() {
            sleep(millis_below(2000)).await;
            visit(spec, &door, &relay).await?;
        }
        anyhow::Ok(())
    });
    tokio::try_join!(outpost::supervise(spec, &relay), try_join_all(strangers))?;
    Ok(())
}

fn config(spec: &Spec) -> Config {
    Config { cert_ttl: spec.cert_ttl, idle_link: millis_below(400), ..Config::default() }
}

/// One stranger's life.
async fn visit(spec: &Spec, door: &Ticket, relay: &Arc<Relay>) -> Result<()> {
    let node = Node::builder().config(config(spec)).threads(1).start().await?;
    let (me, is_outpost) = (node.transient_peer(), roll(6) > 0);
    // Few strangers' lives end before the storm, so this is noted after each meeting.
    let mut ended_with_no_storm = 0;
    if let Some(usher) = noted("finding the usher", me.open::<Usher>(door).await) {
        for _ in 0..=roll(8) {
            let is_storm = spec.folder.has_reached(Phase::Storm);
            let fate = if is_storm && roll(2) == 0 { Fate::harsh() } else { Fate::mild(spec.cert_ttl / 30) };
            let guest =
                me.host(Guest { relay: is_outpost.then(|| (relay.clone(), node.local_addr().port(), fate)) });
            noted("meeting", usher.introduce(guest, is_outpost).await);
            if client::is_resting() {
                break;
            }
            sleep(millis_below(2000)).await;
            let ended = node.stats().links_broken;
            if !spec.folder.has_reached(Phase::Storm) {
                ended_with_no_storm = ended;
            }
        }
    }
    let stats = node.stats();
    for (what, times) in [
        ("first meetings in which the hand-off went with the handshake", stats.meetings_fast),
        ("first meetings that waited for the handshake", stats.meetings_slow),
        ("links of strangers that ended with no storm", ended_with_no_storm),
    ] {
        log(Event::Counted { what: what.into(), times });
    }
    node.shutdown().await;
    relay.forget(node.local_addr().port());
    Ok(())
}

struct Usher;

#[grano::object]
impl Usher {
    /// Gets a reference, writes to it, and hands it over.
    pub async fn introduce(&self, guest: Ref<Guest>, is_outpost: bool) -> grano::Result<()> {
        let handle = if is_outpost { make_at_outpost(&me()) } else { get_in_the_cluster(&me()).await };
        let Some(mut handle) = handle else { return Ok(()) };
        // A promise would be no hand-off. If it fails, its handle has the record of that.
        if handle.cell.resolved().await.is_err() {
            return Ok(());
        }
        guest.expect().await?;
        (0..roll(3)).for_each(|_| handle.note(false));
        let met = guest.meet(handle.give());
        drop(handle);
        met.await
    }
}

/// A new object, or one that is behind a grant.
async fn get_in_the_cluster(holder: &Peer) -> Option<Handle> {
    let Some(Pass { ticket, authority }) = client::any_pass().filter(|_| roll(2) == 0) else {
        let node = roll(client::spec().relays.len() as u64) as usize;
        return Some(client::make(&client::open_desk(holder, node).await?));
    };
    Some(Handle::obtain(authority, Origin::Opened, Stay::Settled, || holder.open::<Cell>(&ticket).into_ref()))
}

fn make_at_outpost(holder: &Peer) -> Option<Handle> {
    let spec = client::spec();
    let ((tenant, ticket), object) = (spec.folder.read_desk(outpost::node(spec), 0)?, new_id());
    let make = || holder.open::<Desk>(&ticket).make(object).into_ref();
    Some(Handle::obtain(Authority::of(object, tenant), Origin::Made, Stay::Visit, make))
}

/// A stranger's side of one meeting.
#[derive(grano::Trace)]
pub struct Guest {
    /// The outpost's relay, the stranger's port, and what is to befall its datagrams.
    #[trace(skip)]
    relay: Option<(Arc<Relay>, u16, Fate)>,
}

#[grano::object]
impl Guest {
    pub fn expect(&self) {
        if let Some((relay, port, fate)) = &self.relay {
            relay.expect(*port, fate.clone());
        }
    }

    /// Pipes calls on the gift at once, so that they can join its redemption, and answers when they have ended.
    pub fn meet(&self, gift: Gift) -> Reply<()> {
        let mut handle = gift.accept();
        let fate = self.relay.as_ref().map(|(.., fate)| fate);
        if fate.is_some_and(Fate::is_harsh) && roll(3) == 0 {
            // The writes behind this wait at the host, perhaps until after a break.
            let stamp = handle.stamp(true);
            handle
                .cell
                .poll(stamp, Duration::from_secs(4) + millis_below(8000))
                .on_reply(move |it| log_answer(stamp, it));
        }
        for _ in 0..roll(5) {
            match roll(14) {
                0..3 => handle.note(false),
                3..6 => handle.note(true),
                6 => handle.hurry(),
                7 => handle.cancel(),
                8 => handle.fork().try_once(),
                9 if fate.is_some() => make_at_outpost(&me()).into_iter().for_each(Handle::try_once),
                10..12 => handle.write_within(millis_below(500)),
                _ => handle.peek(),
            }
        }
        let stamp = handle.stamp(true);
        let last = handle.cell.note(stamp, Vec::new());
        Reply::later(async move {
            log_answer(stamp, last.await);
            drop(handle);
            Ok(())
        })
    }
}
