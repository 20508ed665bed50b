//! A saved object resolves a promise while one of its methods is halfway. The promise and its object keep one order.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::future::try_join_all;
use grano::{Node, Promise, Ref, Resolver, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::objects::eventually;
use crate::sites::Site;

#[derive(Clone, Default, grano::Trace)]
struct Log(#[trace(skip)] Arc<Mutex<Vec<usize>>>);

#[grano::object]
impl Log {
    pub fn note(&self, line: usize) {
        self.0.lock().push(line);
    }
}

/// The places of the references in a [`Stage`].
const LOG: usize = 0;
const P: usize = 1;
const Q: usize = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Step {
    Send(usize),
    Resolve(usize, usize),
}

/// What the test shares with the object.
struct Stage {
    references: [Ref<Log>; 3],
    resolvers: Mutex<[Option<Resolver<Log>>; 3]>,
    sent: Mutex<usize>,
    door: Semaphore,
}

impl Stage {
    fn take(&self, step: Step) -> Result<()> {
        match step {
            Step::Send(to) => {
                let mut sent = self.sent.lock();
                *sent += 1;
                self.references[to].oneway().note(*sent)?;
            }
            Step::Resolve(promise, to) => {
                self.resolvers.lock()[promise].take().unwrap().resolve(Ok(self.references[to].clone()));
            }
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize, grano::Trace)]
struct Actor {
    changes: AtomicU32,
    #[serde(skip)]
    #[trace(skip)]
    stage: Option<Arc<Stage>>,
}

impl Actor {
    fn stage(&self) -> &Stage {
        self.stage.as_ref().unwrap()
    }
}

#[grano::object]
impl Actor {
    /// Stays halfway until the door opens. Its message to `marker` leaves behind all output that is not held.
    pub async fn change(&self, marker: Ref<Log>) -> Result<()> {
        self.changes.fetch_add(1, SeqCst);
        marker.oneway().note(0)?;
        let _open = self.stage().door.acquire().await;
        Ok(())
    }

    pub fn at_the_end(&self, step: Step) -> Result<()> {
        self.stage().take(step)
    }

    pub async fn before_a_wait(&self, step: Step) -> Result<()> {
        self.stage().take(step)?;
        let _open = self.stage().door.acquire().await;
        Ok(())
    }
}

#[derive(Clone, Copy, Debug)]
enum When {
    /// Before any method is halfway, and not by the object.
    Earlier,
    AtTheEnd,
    BeforeAWait,
}

/// Returns what the log had heard while the method was halfway, what it heard in all, and how many lines were sent.
async fn play(node: &Node, steps: &[(When, Step)]) -> Result<(Vec<usize>, Vec<usize>, usize)> {
    let (carol, heard, marker) = (node.peer("carol").await?, Log::default(), Log::default());
    let (log, [(p, for_p), (q, for_q)]) =
        (carol.host(heard.clone()), [(); 2].map(|()| Promise::<Log>::pending()));
    let stage = Arc::new(Stage {
        references: [log.clone(), p.into_ref(), q.into_ref()],
        resolvers: Mutex::new([None, Some(for_p), Some(for_q)]),
        sent: Mutex::new(0),
        door: Semaphore::new(0),
    });
    let key = format!("{steps:?}").replace(|it: char| !it.is_alphanumeric(), "");
    let actor = carol.create(&key, Actor { changes: 0.into(), stage: Some(stage.clone()) }).await?;
    let mut replies = vec![actor.change(carol.host(marker.clone()))];
    for &(when, step) in steps {
        match when {
            When::Earlier => stage.take(step)?,
            When::AtTheEnd => replies.push(actor.at_the_end(step)),
            When::BeforeAWait => replies.push(actor.before_a_wait(step)),
        }
    }
    replies.push(actor.change(carol.host(marker.clone())));
    eventually("all the steps are taken", async || marker.0.lock().len() == 2).await;
    let lines = async || {
        log.note(0).await?;
        Result::<Vec<usize>>::Ok(heard.0.lock().iter().copied().filter(|line| *line > 0).collect())
    };
    let early = lines().await?;
    stage.door.close();
    try_join_all(replies).await?;
    let sent = *stage.sent.lock();
    Ok((early, lines().await?, sent))
}

async fn start(site: &Site) -> Result<Node> {
    Node::builder().threads(2).data_dir(site.data()).saved::<Actor>().start().await
}

#[tokio::test]
async fn a_promise_and_what_it_was_resolved_to_keep_one_order() -> Result<()> {
    use {Step::*, When::*};
    let site = Site::new();
    let (node, mut wrong) = (start(&site).await?, Vec::new());
    for steps in [
        &[(Earlier, Send(P)), (AtTheEnd, Resolve(P, LOG)), (BeforeAWait, Send(LOG))][..],
        &[(AtTheEnd, Send(P)), (AtTheEnd, Resolve(P, LOG)), (BeforeAWait, Send(LOG))],
        &[(AtTheEnd, Resolve(P, LOG)), (AtTheEnd, Send(P)), (BeforeAWait, Send(LOG))],
        &[(AtTheEnd, Resolve(P, LOG)), (BeforeAWait, Send(P)), (BeforeAWait, Send(LOG))],
        &[(AtTheEnd, Resolve(P, LOG)), (AtTheEnd, Send(LOG)), (BeforeAWait, Send(P))],
        &[(AtTheEnd, Send(P)), (BeforeAWait, Resolve(P, LOG)), (BeforeAWait, Send(LOG))],
        &[
            (Earlier, Send(Q)),
            (AtTheEnd, Resolve(Q, P)),
            (BeforeAWait, Resolve(P, LOG)),
            (BeforeAWait, Send(LOG)),
        ],
        &[
            (Earlier, Send(Q)),
            (BeforeAWait, Resolve(Q, P)),
            (AtTheEnd, Resolve(P, LOG)),
            (BeforeAWait, Send(LOG)),
        ],
    ] {
        let (_, heard, sent) = play(&node, steps).await?;
        if !heard.iter().copied().eq(1..=sent) {
            wrong.push(format!("{steps:?} gave {heard:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}

#[tokio::test]
async fn a_held_resolution_holds_up_no_message_unless_one_waits_for_the_same_object() -> Result<()> {
    use {Step::*, When::*};
    let site = Site::new();
    let node = start(&site).await?;
    let unused = [(AtTheEnd, Resolve(P, LOG)), (BeforeAWait, Send(LOG))];
    assert_eq!(play(&node, &unused).await?, (vec![1], vec![1], 1));
    let circle =
        [(AtTheEnd, Send(P)), (AtTheEnd, Resolve(P, Q)), (AtTheEnd, Resolve(Q, P)), (BeforeAWait, Send(LOG))];
    assert_eq!(play(&node, &circle).await?, (vec![2], vec![2], 2));
    Ok(())
}
