//! Only a post's own fault counts against it. It waits for a disk, and for a program that can read it.

use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{Data, Node, NodeBuilder, Ref, Result, SavedRef, Table, This};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::{A_WHILE, DAY, Home, assert_says};
use crate::objects::eventually;
use crate::sites::Site;

/// A permit for each run of `Clock::ring`, by its argument.
static TRIES: [Semaphore; 2] = [const { Semaphore::const_new(0) }; 2];

/// Has the next such run panic. That is a post's own fault, but one is not enough to give it up.
static STUMBLES: AtomicBool = AtomicBool::new(false);

#[derive(Default, Data)]
struct Clock {
    notes: Table<usize, String>,
    other: Option<SavedRef<Clock>>,
}

#[grano::object]
impl Clock {
    pub async fn link(this: &This<Self>, other: Ref<Clock>) -> Result<()> {
        let other = Ref::save(&other).await?;
        this.update(|clock| clock.other = Some(other)).await
    }

    pub fn set(&mut self, wait: Duration) -> Result<()> {
        let own = grano::post::<Self>();
        let post = self.other.as_ref().map_or(own.ring(0usize), |other| other.post().ring(1usize));
        post.after(wait).if_undelivered(own.note("returned")).send()
    }

    pub fn ring(&mut self, counter: usize) {
        TRIES[counter].add_permits(1);
        assert!(!STUMBLES.swap(false, SeqCst), "as asked");
        self.note("rung".into());
    }

    pub fn note(&mut self, text: String) {
        self.notes.insert(self.notes.len(), text);
    }

    pub fn notes(&self) -> Vec<&str> {
        self.notes.values().map(|it| &**it).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_is_tried_while_a_disk_hangs_runs_once_that_is_back() -> Result<()> {
    for is_to_another in [false, true] {
        let (network, sites) = (Network::new(), [Site::new(), Site::new()]);
        let start = |site: &Site| network.node(site.builder().saved::<Clock>().allow_saved_refs::<Clock>());
        let nodes = [start(&sites[0]).await?, start(&sites[1]).await?];
        let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
        let (hers, mut his) = (carol.create("it", Clock::default()).await?, None);
        if is_to_another {
            his = Some(dave.create("it", Clock::default()).await?);
            hers.link(carol.open::<Clock>(dave.mint::<Clock>("it").outright().await?.ticket())).await?;
        }
        let (receiver, host) = his.as_ref().map_or((&hers, &carol), |his| (his, &dave));
        receiver.note("saved").await?;
        hers.set(2 * A_WHILE).await?;

        network.set_sync_time(host, Duration::MAX);
        receiver.note("waiting").await.unwrap_err();
        TRIES[usize::from(is_to_another)].acquire_many(5).await.unwrap().forget();
        sleep(Duration::from_millis(10)).await;
        network.set_sync_time(host, Duration::ZERO);
        STUMBLES.store(true, SeqCst);
        sleep(A_WHILE).await;
        assert_eq!(host.load::<Clock>("it").await?.notes().await?, ["saved", "waiting", "rung"]);
        assert!(carol.waiting_posts(None, 1).await?.is_empty());
    }
    Ok(())
}

/// One program's `Diary`, whose reminders have these further fields.
macro_rules! release {
    ($name:ident, $(#[$version:meta])* { $($field:ident)* }) => {
        mod $name {
            use super::*;

            #[derive(Default, Data)]
            $(#[$version])*
            pub struct Diary {
                notes: Vec<String>,
            }

            #[derive(Data)]
            pub struct Reminder {
                text: String,
                $($field: bool,)*
            }

            #[grano::object]
            impl Diary {
                pub fn remind(&mut self, text: String, is_fallback: bool) -> Result<()> {
                    let own = grano::post::<Self>();
                    let ring = own.ring(Reminder { text, $($field: true,)* });
                    if is_fallback { own.crash().if_undelivered(ring) } else { ring }.after(DAY).send()
                }

                #[post]
                fn ring(&mut self, reminder: Reminder) {
                    self.notes.push(reminder.text);
                }

                #[post]
                fn crash(&mut self) {
                    panic!("as asked");
                }

                pub fn notes(&self) -> &[String] {
                    &self.notes
                }
            }

            pub fn builder(site: &Site) -> NodeBuilder {
                site.builder().saved::<Diary>()
            }
        }
    };
}

release!(first, {});
release!(urgent, { is_urgent });
release!(
    migrating,
    #[data(version = 2, since = 1)]
    {
        is_urgent
    }
);

async fn run_for_days(network: &Network, builder: NodeBuilder) -> Result<Node> {
    let node = network.node(builder).await?;
    node.peers().await?;
    sleep(A_WHILE).await;
    let failures = node.load_check().failures;
    network.set_date(&node, network.date(&node) + 2 * DAY);
    sleep(3 * A_WHILE).await;
    assert_eq!(node.load_check().failures.len(), failures.len(), "it is known before anything is due");
    Ok(node)
}

#[tokio::test(start_paused = true)]
async fn a_program_that_cannot_read_stored_alarms_says_so_and_leaves_them_for_one_that_can() -> Result<()> {
    let releases: [fn(&Site) -> NodeBuilder; 2] = [urgent::builder, migrating::builder];
    for (next, is_fallback) in releases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (network, site) = (Network::new(), Site::new());
        let node = network.node(first::builder(&site)).await?;
        let diary = node.peer("carol").await?.create("diary", first::Diary::default()).await?;
        diary.remind("rent", is_fallback).await?;
        diary.remind("tax", is_fallback).await?;
        node.close().await;

        let node = run_for_days(&network, next(&site)).await?;
        let failures = node.load_check().failures;
        assert_eq!(Vec::from_iter(failures.iter().map(|it| &*it.object.key)), ["diary"]);
        assert_says(Err::<(), _>(failures[0].error.clone()), "is_urgent");
        node.close().await;

        let node = run_for_days(&network, first::builder(&site)).await?;
        let carol = node.peer("carol").await?;
        assert_eq!(carol.load::<first::Diary>("diary").await?.notes().await?, ["rent", "tax"]);
        assert!(carol.failed_posts(None, 1).await?.is_empty() && node.load_check().failures.is_empty());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn deleting_their_object_ends_that_complaint() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let node = network.node(first::builder(&site)).await?;
    node.peer("carol").await?.create("diary", first::Diary::default()).await?.remind("rent", false).await?;
    node.close().await;
    let node = run_for_days(&network, urgent::builder(&site)).await?;
    assert_eq!(node.load_check().failures.len(), 1);
    node.peer("carol").await?.delete::<urgent::Diary>("diary").await?;
    eventually("the node is well", async || node.load_check().failures.is_empty()).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_that_its_own_program_could_not_read_is_refused_at_once() -> Result<()> {
    let carol = Home::new(&Rc::new(Network::new())).await?;
    assert_says(carol.bureau().await.post_by_name("renamed", vec![]).await, "no method \"renamed\"");
    assert_says(carol.bureau().await.post_by_name("note", vec![]).await, "`text` is missing");
    carol.bureau().await.post_by_name("returned", vec!["it".into()]).await?;
    carol.assert_notes(&["returned it"]).await;
    Ok(())
}
