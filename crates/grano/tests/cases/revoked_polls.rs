//! A call that is waiting when its access is revoked learns nothing that happens afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::support::{case, eventually, secs, site, start};
use grano::{Error, Forward, Grant, Node, Peer, Ref, Reply, Result, Trace};
use tokio::sync::watch;
use tokio::time::timeout;

#[derive(Trace)]
struct Feed {
    #[trace(skip)]
    latest: watch::Sender<String>,
    #[trace(skip)]
    told: Arc<AtomicUsize>,
}

#[grano::object]
impl Feed {
    /// A long poll for the next line.
    pub fn next(&self) -> Reply<String> {
        let mut latest = self.latest.subscribe();
        Reply::later(async move {
            latest.changed().await.map_err(|_| Error::failed("the feed is gone"))?;
            Ok(latest.borrow().clone())
        })
    }

    /// Serves its caller for as long as that caller is there.
    pub async fn attend(&self) {
        grano::caller_gone().await;
        self.told.fetch_add(1, SeqCst);
    }

    pub fn ping(&self) {}
}

struct Scene {
    _nodes: [Node; 2],
    carol: Peer,
    grant: Grant,
    feed: Ref<Feed>,
    _hosted: Ref<Feed>,
    latest: watch::Sender<String>,
    told: Arc<AtomicUsize>,
}

async fn scene() -> Result<Scene> {
    let (c, (a, alice)) = (start(Node::builder().temporary()).await?, site().await?);
    let carol = c.peer("carol").await?;
    let (latest, told) = (watch::Sender::new(String::new()), Arc::<AtomicUsize>::default());
    let hosted = carol.host(Feed { latest: latest.clone(), told: told.clone() });
    let grant = carol.mint_for(&hosted, "feed").outright().await?;
    let feed = alice.open(grant.ticket()).await?;
    Ok(Scene { _nodes: [a, c], carol, grant, feed, _hosted: hosted, latest, told })
}

// Alice has a long poll open. Carol revokes her ticket, and only then writes a line.
#[test]
fn a_waiting_poll_does_not_bring_what_was_written_after_the_revocation() {
    case(async {
        let scene = scene().await?;
        let poll = scene.feed.next();
        scene.feed.ping().await?;

        scene.carol.revoke(scene.grant.id()).await?;
        assert!(scene.feed.ping().await.is_err());
        scene.latest.send_replace("written after the revocation".into());

        let answer = timeout(secs(5), poll).await.expect("the poll ends");
        assert!(answer.is_err(), "a revoked holder was sent {answer:?}");
        Ok(())
    });
}

// Nothing is written this time. The host should not go on working for a holder that it has cut off.
#[test]
fn a_running_method_is_told_of_the_revocation() {
    case(async {
        let scene = scene().await?;
        let _call = scene.feed.attend();
        scene.feed.ping().await?;

        scene.carol.revoke(scene.grant.id()).await?;
        let was_told = eventually(secs(5), || scene.told.load(SeqCst) == 1).await;
        assert!(was_told, "`caller_gone()` had not completed 5 s after the revocation");
        Ok(())
    });
}

/// Its one method blocks until it has met the test twice.
#[derive(Trace)]
struct Store(#[trace(skip)] Arc<std::sync::Barrier>);

#[grano::object]
impl Store {
    pub fn query(&self) -> String {
        self.0.wait();
        self.0.wait();
        "read after the revocation".into()
    }
}

#[test]
fn a_revocation_does_not_wait_out_a_method_that_blocks() {
    case(async {
        let node = start(Node::builder().temporary().threads(2).lease(secs(2))).await?;
        let (carol, alice) = (node.peer("carol").await?, node.transient_peer());
        let meeting = Arc::new(std::sync::Barrier::new(2));
        let meet = || {
            tokio::task::spawn_blocking({
                let it = meeting.clone();
                move || it.wait()
            })
        };
        let store = carol.host(Store(meeting.clone()));
        let (grant, (lent, revoker)) =
            (carol.mint_for(&store, "store").outright().await?, store.revocable()?);
        let opened = alice.open::<Store>(grant.ticket()).await?;
        for (shared, is_ticket) in [(opened, true), (lent, false)] {
            let query = shared.query();
            meet().await.unwrap();
            let revoking = async {
                if is_ticket {
                    carol.revoke(grant.id()).await.unwrap();
                } else {
                    revoker.revoke().await
                }
            };
            let revoked = timeout(secs(20), revoking).await;
            meet().await.unwrap();
            assert!(revoked.is_ok(), "it waited for the method");
            assert_eq!(query.await.unwrap_err().kind(), grano::ErrorKind::Failed);
        }
        Ok(())
    });
}

/// Each waiting poll holds a copy of the `Arc`.
struct Wire(Arc<()>, usize);

#[grano::object]
impl Wire {
    pub fn poll(&mut self) -> Reply<()> {
        self.1 += 1;
        let waiting = self.0.clone();
        Reply::later(async move {
            let _waiting = waiting;
            std::future::pending().await
        })
    }

    pub fn polls(&self) -> usize {
        self.1
    }

    pub async fn stay_busy(&mut self) {
        tokio::time::sleep(secs(5)).await;
    }
}

#[derive(Trace)]
struct Reader(Ref<Wire>);

#[grano::object]
impl Reader {
    pub fn poll(&self) -> Forward<()> {
        self.0.forward().poll()
    }
}

// The poll passes two facets. One has started at the revocation, and one still waits at the busy feed.
#[tokio::test(start_paused = true)]
async fn a_forwarded_poll_ends_with_its_caller_or_never_starts() -> Result<()> {
    use grano::testing::{Network, give};
    let network = Network::new();
    let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
    for host in [&carol, &dave] {
        let count = Arc::new(());
        let wire = give(host, &host.host(Wire(count.clone(), 0)), &carol).await?;
        let (share, revoker) = carol.host(Reader(carol.host(Reader(wire.clone())).cast())).revocable()?;
        let reader = give(&carol, &share, &alice).await?;
        let first = reader.poll();
        tokio::time::sleep(secs(1)).await;
        let (_busy, second) = (wire.stay_busy(), reader.poll());
        tokio::time::sleep(secs(1)).await;

        revoker.revoke().await;
        for poll in [first, second] {
            let outcome = timeout(secs(60), poll).await.expect("it still waits");
            assert_eq!(outcome.unwrap_err().kind(), grano::ErrorKind::Failed);
        }
        assert_eq!((wire.polls().await?, Arc::strong_count(&count)), (1, 2));
    }
    Ok(())
}
