//! A saved object resolves a promise while its output waits for a save. The promise and its object keep one order.

use std::sync::Arc;

use futures_util::future::try_join_all;
use grano::{Node, Promise, Ref, Resolver, Result, This};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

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

#[derive(Clone, Copy, Debug, grano::Data)]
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

/// It is outside the object, so that an async method need not wait for a save to get at it.
static STAGE: Mutex<Option<Arc<Stage>>> = Mutex::new(None);

#[derive(grano::Data)]
struct Actor {
    changes: u32,
}

#[grano::object]
impl Actor {
    pub fn change(&mut self) {
        self.changes += 1;
    }

    pub fn at_the_end(&self, step: Step) -> Result<()> {
        STAGE.lock().as_ref().unwrap().take(step)
    }

    pub async fn before_a_wait(_: &This<Self>, step: Step) -> Result<()> {
        let stage = STAGE.lock().clone().unwrap();
        stage.take(step)?;
        let _open = stage.door.acquire().await;
        Ok(())
    }
}

#[derive(Clone, Copy, Debug)]
enum When {
    /// Not by the object.
    Earlier,
    AtTheEnd,
    BeforeAWait,
}

/// Returns what the log has heard, and how many lines were sent.
async fn play(node: &Node, steps: &[(When, Step)]) -> Result<(Vec<usize>, usize)> {
    let (carol, heard) = (node.peer("carol").await?, Log::default());
    let (log, [(p, for_p), (q, for_q)]) =
        (carol.host(heard.clone()), [(); 2].map(|()| Promise::<Log>::pending()));
    let stage = Arc::new(Stage {
        references: [log.clone(), p.into_ref(), q.into_ref()],
        resolvers: Mutex::new([None, Some(for_p), Some(for_q)]),
        sent: Mutex::new(0),
        door: Semaphore::new(0),
    });
    let key = format!("{steps:?}").replace(|it: char| !it.is_alphanumeric(), "");
    *STAGE.lock() = Some(stage.clone());
    let actor = carol.create(&key, Actor { changes: 0 }).await?;
    let mut replies = vec![actor.change()];
    for &(when, step) in steps {
        match when {
            When::Earlier => stage.take(step)?,
            When::AtTheEnd => replies.push(actor.at_the_end(step)),
            When::BeforeAWait => replies.push(actor.before_a_wait(step)),
        }
    }
    actor.change().await?;
    stage.door.close();
    try_join_all(replies).await?;
    log.note(0).await?;
    let lines = heard.0.lock().iter().copied().filter(|line| *line > 0).collect();
    Ok((lines, *stage.sent.lock()))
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
        let (heard, sent) = play(&node, steps).await?;
        if !heard.iter().copied().eq(1..=sent) {
            wrong.push(format!("{steps:?} gave {heard:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}
