//! Every way to share a folder, and every place that its document can be in.

use std::time::Duration;

use futures_util::future::BoxFuture;
use grano::testing::{Network, give};
use grano::{GrantId, Interface, Node, Peer, Ref, Result, Revoker};
use tokio::time::{sleep, timeout};

use crate::objects::{Doc, Folder};

pub const SECOND: Duration = Duration::from_secs(1);

/// Long enough for a message to arrive. No test is wrong if one does not.
pub const A_MOMENT: Duration = Duration::from_millis(100);

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Revocable,
    /// Carol has the document through a revocable reference of Dave's.
    Ticket,
    /// A ticket, with a saved folder. The document is saved too, and Carol has it through a ticket of Dave's.
    Saved,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    Carol,
    CarolsNode,
    OwnNode,
    AlicesNode,
}

impl Place {
    pub const ALL: [Self; 4] = [Self::Carol, Self::CarolsNode, Self::OwnNode, Self::AlicesNode];
}

/// Makes a test of each way from each of these functions, which is given a scene for each place.
macro_rules! in_every_scene {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use crate::scene::{Way, in_each_place};

            #[tokio::test(start_paused = true)]
            async fn revocable() {
                in_each_place(Way::Revocable, super::$name).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn ticket() {
                in_each_place(Way::Ticket, super::$name).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn saved() {
                in_each_place(Way::Saved, super::$name).await;
            }
        }
    )*};
}

pub async fn in_each_place(way: Way, test: impl AsyncFn(&Scene) -> Result<()>) {
    for place in Place::ALL {
        for is_alice_near in [false, true] {
            println!("Dave: {place:?}. Alice is on Carol's node: {is_alice_near}.");
            let scene = Scene::new(way, place, is_alice_near).await.unwrap();
            timeout(PATIENCE, test(&scene)).await.expect("it hangs").unwrap();
        }
    }
}

pub struct Scene {
    pub network: Network,
    pub way: Way,
    pub carols_node: Node,
    pub alices_node: Node,
    pub other_node: Node,
    pub alice: Peer,
    pub carol: Peer,
    pub dave: Peer,
    /// Dave's own reference.
    pub doc: Ref<Doc>,
    /// Carol's own reference. It holds the document as "draft".
    pub folder: Ref<Folder>,
}

/// What Carol keeps of a share.
#[derive(Clone)]
pub enum Share {
    Revocable(Revoker),
    Ticket(Peer, GrantId),
}

impl Share {
    pub fn revoke(&self) -> BoxFuture<'static, ()> {
        match self.clone() {
            Self::Revocable(revoker) => Box::pin(revoker.revoke()),
            Self::Ticket(host, id) => Box::pin(async move { _ = host.revoke(id).await.unwrap() }),
        }
    }
}

impl Scene {
    pub async fn new(way: Way, place: Place, is_alice_near: bool) -> Result<Self> {
        let network = Network::new();
        let start = async |has_ledger: bool| match has_ledger {
            true if way == Way::Saved => {
                network.node(Node::builder().temporary().saved::<Doc>().saved::<Folder>()).await
            }
            true if way == Way::Ticket => network.node(Node::builder().temporary()).await,
            _ => network.node(Node::builder()).await,
        };
        let carols_node = start(true).await?;
        let alices_node = start(way == Way::Saved && place == Place::AlicesNode).await?;
        let other_node = start(way == Way::Saved && place == Place::OwnNode).await?;
        let carol = match way {
            Way::Revocable => carols_node.transient_peer(),
            _ => carols_node.peer("carol").await?,
        };
        let daves_node = match place {
            Place::Carol | Place::CarolsNode => &carols_node,
            Place::OwnNode => &other_node,
            Place::AlicesNode => &alices_node,
        };
        let dave = match way {
            _ if place == Place::Carol => carol.clone(),
            Way::Saved => daves_node.peer("dave").await?,
            _ => daves_node.transient_peer(),
        };
        let (doc, folder) = match way {
            Way::Saved => {
                (dave.create("doc", Doc::default()).await?, carol.create("folder", Folder::default()).await?)
            }
            _ => (dave.host(Doc::default()), carol.host(Folder::default())),
        };
        let carols = match way {
            _ if place == Place::Carol => doc.clone(),
            Way::Revocable => give(&dave, &doc, &carol).await?,
            Way::Ticket => give(&dave, &doc.revocable()?.0, &carol).await?,
            Way::Saved => carol.open(dave.mint::<Doc>("doc").outright().await?.ticket()).await?,
        };
        folder.put("draft", carols, false).await?;
        let alice = if is_alice_near { &carols_node } else { &alices_node }.transient_peer();
        Ok(Self { network, way, carols_node, alices_node, other_node, alice, carol, dave, doc, folder })
    }

    /// Everyone has a node, and time is virtual.
    pub async fn apart() -> Result<Self> {
        Self::new(Way::Revocable, Place::OwnNode, false).await
    }

    /// Another peer in that place.
    pub fn peer_at(&self, place: Place) -> Peer {
        match place {
            Place::Carol => self.carol.clone(),
            Place::CarolsNode => self.carols_node.transient_peer(),
            Place::OwnNode => self.other_node.transient_peer(),
            Place::AlicesNode => self.alices_node.transient_peer(),
        }
    }

    /// Alice, Dave, and a peer in each place.
    pub fn hosts(&self) -> impl Iterator<Item = Peer> {
        Place::ALL.map(|place| self.peer_at(place)).into_iter().chain([self.alice.clone(), self.dave.clone()])
    }

    /// A new share of Carol's folder with Alice.
    pub async fn share(&self) -> Result<(Ref<Folder>, Share)> {
        self.share_of(&self.folder, "folder", &self.alice).await
    }

    pub async fn share_of<T: Interface + ?Sized>(
        &self,
        object: &Ref<T>,
        key: &str,
        to: &Peer,
    ) -> Result<(Ref<T>, Share)> {
        if self.way == Way::Revocable {
            let (lent, revoker) = object.revocable()?;
            return Ok((give(&self.carol, &lent, to).await?, Share::Revocable(revoker)));
        }
        let grant = self.carol.mint_for(object, key).outright().await?;
        Ok((to.open(grant.ticket()).await?, Share::Ticket(self.carol.clone(), grant.id())))
    }
}

/// Waits for something that the system should bring about by itself.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) {
    let waiting = async {
        while !holds().await.unwrap() {
            sleep(A_MOMENT / 10).await;
        }
    };
    assert!(timeout(PATIENCE / 2, waiting).await.is_ok(), "it never happened that {what}");
}
