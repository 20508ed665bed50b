//! A grant ends by its host's wall clock, also if that is set while the grant is in use.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Peer, Ref, Result, Ticket, Trace};
use grano_vat::untyped::AsCap;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

struct Doc;

#[grano::object]
impl Doc {
    pub fn write(&self) {}
}

#[derive(Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub fn get(&self) -> Ref<Doc> {
        self.0.clone()
    }

    pub async fn share(&self) -> Result<Ticket> {
        let (host, access) = (Peer::current().unwrap(), grano::access()?);
        Ok(host.mint_for(&grano::this::<Self>(), "folder").under(&access).await?.into_ticket())
    }
}

/// Carol's folder holds Dave's document, so Dave's node holds her gate. Her ticket has ten minutes to live.
struct Scene {
    network: Network,
    node: Node,
    alice: Peer,
    ticket: Ticket,
    child: Ticket,
    _own: Ref<Folder>,
}

impl Scene {
    async fn new() -> Result<Self> {
        let network = Network::new();
        let (alice, dave) = (network.peer().await, network.peer().await);
        let node = network.node(Node::builder().temporary()).await?;
        let carol = node.peer("carol").await?;
        let own = carol.host(Folder(give(&dave, &dave.host(Doc), &carol).await?));
        let ticket = carol.mint_for(&own, "folder").expires_in(10 * MINUTE).outright().await?.into_ticket();
        let child = alice.open::<Folder>(&ticket).share().await?;
        // So that the gates are made anew.
        sleep(MINUTE).await;
        Ok(Self { network, node, alice, ticket, child, _own: own })
    }

    fn put_forward(&self, by: Duration) {
        self.network.set_date(&self.node, self.network.date(&self.node) + by);
    }

    fn put_back(&self, by: Duration) {
        self.network.set_date(&self.node, self.network.date(&self.node) - by);
    }

    async fn open(&self) -> Result<Held> {
        let folder = self.alice.open::<Folder>(&self.ticket).await?;
        let child = self.alice.open::<Folder>(&self.child).await?;
        let doc = child.get().await?;
        doc.write().await?;
        assert_ne!(doc.as_cap().host(), folder.as_cap().host());
        Ok(Held { folder, child, doc })
    }
}

struct Held {
    folder: Ref<Folder>,
    child: Ref<Folder>,
    doc: Ref<Doc>,
}

impl Held {
    async fn failures(&self) -> [Option<ErrorKind>; 3] {
        [self.folder.get().await.err(), self.child.get().await.err(), self.doc.write().await.err()]
            .map(|error| error.map(|error| error.kind()))
    }
}

const WORKING: [Option<ErrorKind>; 3] = [None; 3];
const ENDED: [Option<ErrorKind>; 3] = [Some(ErrorKind::Revoked); 3];

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_put_past_the_expiry_ends_the_references() -> Result<()> {
    let it = Scene::new().await?;
    it.put_back(HOUR);
    let held = it.open().await?;
    let watch = tokio::spawn(held.doc.broken());
    it.put_forward(2 * HOUR);
    sleep(SECOND).await;
    assert!(watch.is_finished());
    assert_eq!(held.failures().await, ENDED);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_put_past_the_expiry_refuses_a_descendant_at_once() -> Result<()> {
    let it = Scene::new().await?;
    let held = it.open().await?;
    it.put_forward(HOUR);
    assert_eq!(it.alice.open::<Folder>(&it.child).await.unwrap_err().kind(), ErrorKind::Refused);
    assert_eq!(held.failures().await[..2], ENDED[..2]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_set_moves_the_end_either_way() -> Result<()> {
    for (is_forward, left) in [(true, 4 * MINUTE), (false, 14 * MINUTE)] {
        let it = Scene::new().await?;
        let held = it.open().await?;
        if is_forward {
            it.put_forward(5 * MINUTE)
        } else {
            it.put_back(5 * MINUTE)
        }
        sleep(left - 5 * SECOND).await;
        assert_eq!(held.failures().await, WORKING);
        sleep(6 * SECOND).await;
        assert_eq!(held.failures().await, ENDED);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_put_back_opens_the_ticket_again_but_mends_no_reference() -> Result<()> {
    let it = Scene::new().await?;
    let old = it.open().await?;
    it.put_forward(HOUR);
    sleep(SECOND).await;
    it.put_back(HOUR);
    let new = it.open().await?;
    assert_eq!((old.failures().await, new.failures().await), (ENDED, WORKING));

    it.node.peer("carol").await?.revoke(it.ticket.grant_id()).await?;
    assert_eq!(new.failures().await, ENDED);
    Ok(())
}
