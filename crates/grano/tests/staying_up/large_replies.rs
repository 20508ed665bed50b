//! Large replies that are under way fail nobody: neither those who asked for them, nor other tenants.

use futures_util::TryFutureExt;
use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Bytes, ErrorKind, Forward, Node, Ref, Trace};
use tokio::time::sleep;

use crate::HEAVY;
use crate::support::{case, offer, secs, site};

struct File;

#[grano::object]
impl File {
    pub async fn read(&self, length: usize) -> Bytes {
        sleep(secs(1) / 2).await;
        vec![7; length].into()
    }

    pub fn touch(&self) {}
}

// Forty tenants each owe one reply of 2 MiB to a reader whose node pauses for two seconds. The budget is a
// sixteenth of the default, where 18 replies of 60 MB do the same with no pause.
// A tenant that uses nothing still takes a call and a one-way message from a third node.
#[test]
fn other_tenants_replies_leave_room_for_a_bystander() {
    case(async {
        let network = Network::new();
        let host = network.node(Node::builder().memory_budget(128 << 20)).await?;
        let (reader, bob) = (network.peer().await, network.peer().await);
        let bobs = offer(&host.transient_peer(), File, &bob).await?;
        let mut files = Vec::new();
        for _ in 0..40 {
            files.push(offer(&host.transient_peer(), File, &reader).await?);
        }

        let _reads: Vec<_> = files.iter().map(|file| file.read(2_usize << 20)).collect();
        sleep(secs(1) / 4).await;
        network.pause(&reader);
        sleep(secs(1)).await;
        let during = bobs.touch().await;
        bobs.oneway().touch()?;
        sleep(secs(1)).await;
        network.heal();
        sleep(secs(1)).await;
        let after = bobs.touch().await;
        assert!(during.is_ok() && after.is_ok(), "during the pause: {during:?}\nafter it: {after:?}");
        Ok(())
    });
}

#[derive(Trace)]
struct Reader(Ref<File>);

#[grano::object]
impl Reader {
    pub fn read(&self, length: usize) -> Forward<Bytes> {
        self.0.forward().read(length)
    }
}

// A facet gets replies of 1 MiB from another node, while its own to its caller cannot leave. It keeps all that fit.
#[tokio::test(start_paused = true)]
async fn a_facet_keeps_no_more_replies_than_its_budget_has_room_for() -> grano::Result<()> {
    for reads in [50, 200] {
        let network = Network::new();
        let node = network.node(Node::builder().memory_budget(64 << 20)).await?;
        let (alice, carol, dave) = (network.peer().await, node.transient_peer(), network.peer().await);
        let reader = offer(&carol, Reader(offer(&dave, File, &carol).await?), &alice).await?;

        let replies: Vec<_> = (0..reads).map(|_| reader.read(1_usize << 20)).collect();
        sleep(secs(1) / 4).await;
        network.mute(&carol, &alice);
        sleep(secs(3)).await;
        network.heal();
        let (came, lost): (Vec<_>, Vec<_>) = join_all(replies).await.into_iter().partition(Result::is_ok);
        assert!((50..=64).contains(&came.len()), "{} of {reads} came", came.len());
        assert!(lost.into_iter().all(|it| it.is_err_and(|error| error.kind() == ErrorKind::Failed)));
    }
    Ok(())
}

// With default settings, 200 users each read one file of 4 MB from a tenant, and take it as fast as it comes.
// Each gets it, or is told that its call did not run.
#[test]
fn two_hundred_readers_get_their_replies() {
    let _turn = HEAVY.lock();
    case(async {
        let ((_c, carol), (gateway, _)) = (site().await?, site().await?);
        let (file, mut users) = (carol.host(File), Vec::new());
        for _ in 0..200 {
            users.push(give(&carol, &file, &gateway.transient_peer()).await?);
        }

        let mut lost = Vec::new();
        for read in users.iter().map(|file| file.read(4_000_000_usize)).collect::<Vec<_>>() {
            lost.extend(read.await.err().filter(|error| error.kind() != grano::ErrorKind::Overloaded));
        }
        assert!(lost.is_empty(), "{} methods ran and lost their replies: {}", lost.len(), lost[0]);
        Ok(())
    });
}

// With default settings, one client asks 24 tenants for 60 MB each. It gets them all, and a third node's calls and
// one-way messages to an idle tenant are served throughout.
#[test]
fn a_bystander_is_served_while_24_tenants_send_60_mb_each() {
    let _turn = HEAVY.lock();
    case(async {
        let ((host, idle), (_a, alice), (_b, bob)) = (site().await?, site().await?, site().await?);
        let (bobs, mut files) = (offer(&idle, File, &bob).await?, Vec::new());
        for _ in 0..24 {
            files.push(offer(&host.transient_peer(), File, &alice).await?);
        }

        let reads = files.iter().map(|file| file.read(60_000_000_usize).map_ok(|bytes| bytes.len()));
        let reads = tokio::spawn(join_all(reads.collect::<Vec<_>>()));
        while !reads.is_finished() {
            bobs.oneway().touch()?;
            bobs.touch().await?;
            sleep(secs(1) / 200).await;
        }
        assert_eq!(reads.await.unwrap(), vec![Ok(60_000_000); 24]);
        bobs.touch().await
    });
}
