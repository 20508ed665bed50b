//! A facet with several targets keeps its callers' order, and leaves no call waiting for ever.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Forward, Node, Peer, Ref, Result, Trace};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// The nodes of the facet and of its two targets. Alice is on node 3.
const PLACINGS: [[usize; 3]; 4] = [[0, 0, 0], [0, 1, 1], [0, 1, 2], [0, 0, 1]];

#[derive(Clone, Default, Trace)]
struct Pad(#[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Pad {
    pub fn write(&mut self, line: u32) {
        self.0.lock().push(line);
    }

    pub async fn stay_busy(&mut self) {
        sleep(5 * SECOND).await;
    }

    pub async fn consult(&mut self, author: Ref<Author>) -> Result<bool> {
        author.approve().await
    }
}

#[derive(Trace)]
struct Router(Vec<Ref<Pad>>);

#[grano::object]
impl Router {
    pub fn write(&self, pad: usize, line: u32) -> Forward<()> {
        self.0[pad].forward().write(line)
    }
}

/// With the pads that she first writes to one way.
#[derive(Trace)]
struct Author(Ref<Router>, #[trace(skip)] &'static [usize]);

#[grano::object]
impl Author {
    /// Returns whether her call was refused.
    pub async fn approve(&self) -> Result<bool> {
        (0u32..).zip(self.1).try_for_each(|(line, pad)| self.0.oneway().write(*pad, line))?;
        Ok(self.0.write(1usize, 9u32).await.is_err_and(|it| it.kind() == ErrorKind::Overloaded))
    }
}

struct Stage {
    _network: Network,
    nodes: Vec<Node>,
    lines: Pad,
    alice: Peer,
    /// The facet's peer, and its own reference.
    host: (Peer, Ref<Router>),
    first: Ref<Pad>,
    router: Ref<Router>,
}

async fn stage(placing: [usize; 3]) -> Result<Stage> {
    let (network, mut nodes, lines) = (Network::new(), Vec::new(), Pad::default());
    for _ in 0..5 {
        nodes.push(network.node(Node::builder()).await?);
    }
    let ([carol, one, other], alice) =
        (placing.map(|it| nodes[it].transient_peer()), nodes[3].transient_peer());
    let pads = [one.host(lines.clone()), other.host(lines.clone())];
    let router = Router(vec![give(&one, &pads[0], &carol).await?, give(&other, &pads[1], &carol).await?]);
    let own = carol.host(router);
    let (router, first) = (give(&carol, &own, &alice).await?, give(&one, &pads[0], &alice).await?);
    Ok(Stage { _network: network, nodes, lines, alice, host: (carol, own), first, router })
}

#[tokio::test(start_paused = true)]
async fn a_call_back_that_waits_for_its_own_busy_caller_is_refused_and_no_message_is_lost() -> Result<()> {
    for (placing, pads) in PLACINGS.into_iter().flat_map(|it| [(it, &[0][..]), (it, &[0, 1])]) {
        let it = stage(placing).await?;
        let consulted = it.first.consult(it.alice.host(Author(it.router.clone(), pads)));
        assert!(timeout(125 * SECOND, consulted).await.expect("it waits for ever")?, "{placing:?} {pads:?}");
        Ref::flush(&it.router).await?;
        assert_eq!(*it.lines.0.lock(), [0, 1][..pads.len()], "{placing:?} {pads:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_recipient_of_a_facet_overtakes_his_giver_at_another_target() -> Result<()> {
    let hands = [&[4][..], &[0], &[3], &[4, 1], &[0, 4]];
    for (placing, hands) in PLACINGS.into_iter().flat_map(|it| hands.map(|hands| (it, hands))) {
        for pause in [Duration::ZERO, SECOND] {
            let it = stage(placing).await?;
            let _busy = it.first.stay_busy();
            sleep(SECOND).await;
            it.router.oneway().write(0usize, 1u32)?;
            sleep(pause).await;
            let mut holders = vec![(it.alice.clone(), it.router.clone())];
            for &node in hands {
                let ((giver, router), recipient) = (holders.last().unwrap(), it.nodes[node].transient_peer());
                let router = give(giver, router, &recipient).await?;
                holders.push((recipient, router));
            }
            holders.last().unwrap().1.write(1usize, 2u32).await?;
            assert_eq!(*it.lines.0.lock(), [1, 2], "{placing:?} {hands:?} {pause:?}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_one_on_the_facets_own_node_whose_other_neighbours_do_not_wait() -> Result<()> {
    let hands = [&[4][..], &[0], &[0, 0], &[4, 1], &[0, 4], &[4, 0]];
    for (placing, hands) in PLACINGS.into_iter().flat_map(|it| hands.map(|hands| (it, hands))) {
        for (pause, is_host) in [Duration::ZERO, SECOND].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let it = stage(placing).await?;
            let (host, own) = &it.host;
            let neighbour = async || {
                let peer = it.nodes[0].transient_peer();
                give(host, own, &peer).await.map(|router| (peer, router))
            };
            let (mut holder, bystander) =
                (if is_host { it.host.clone() } else { neighbour().await? }, neighbour().await?);
            let _busy = it.first.stay_busy();
            sleep(SECOND).await;
            // A host's own reference takes no one-way message that is forwarded.
            let _call = is_host.then(|| holder.1.write(0usize, 1u32));
            if !is_host {
                holder.1.oneway().write(0usize, 1u32)?;
            }
            sleep(pause).await;
            if !pause.is_zero() {
                give(&bystander.0, &bystander.1, &it.alice).await?.write(1usize, 0u32).await?;
                assert_eq!(it.lines.0.lock().drain(..).as_slice(), [0], "{placing:?} {is_host}");
            }
            for &node in hands {
                let recipient = it.nodes[node].transient_peer();
                holder = (recipient.clone(), give(&holder.0, &holder.1, &recipient).await?);
            }
            holder.1.write(1usize, 2u32).await?;
            assert_eq!(*it.lines.0.lock(), [1, 2], "{placing:?} {hands:?} {pause:?} {is_host}");
        }
    }
    Ok(())
}
