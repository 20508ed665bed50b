//! Revoking a role ends what came through it, also when the document behind the role is another tenant's.

use crate::support::{case, site, start};
use grano::{Forward, Grant, Node, Peer, Ref, Result, Ticket, Trace};

#[derive(Default)]
struct Listener(Vec<String>);

#[grano::object]
impl Listener {
    pub fn appended(&mut self, line: String) {
        self.0.push(line);
    }

    pub fn heard(&self) -> &[String] {
        &self.0
    }
}

#[derive(Default, Trace)]
struct Doc(Option<Ref<Listener>>);

#[grano::object]
impl Doc {
    pub fn subscribe(&mut self, listener: Ref<Listener>) {
        self.0 = Some(listener);
    }

    pub async fn append(&self, line: String) {
        if let Some(listener) = &self.0 {
            let _ = listener.appended(line).await;
        }
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current()
            .unwrap()
            .mint_for(&grano::this::<Doc>(), "doc")
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }
}

/// A smaller object in front of the document, as sharing.md gives for less authority.
#[derive(Trace)]
struct Role(Ref<Doc>);

#[grano::object]
impl Role {
    pub fn subscribe(&self, listener: Ref<Listener>) -> Forward<()> {
        self.0.forward().subscribe(listener)
    }

    pub fn share(&self) -> Forward<Ticket> {
        self.0.forward().share()
    }
}

/// Carol has given Alice a role on Dave's document. Both cases pass if the document is Carol's own.
struct Workspace {
    doc: Ref<Doc>,
    carol: Peer,
    grant: Grant,
    alice: Peer,
    role: Ref<Role>,
    _kept: ([Node; 3], Ref<Role>),
}

async fn workspace() -> Result<Workspace> {
    let (daves_node, carols_node) =
        (start(Node::builder().temporary()).await?, start(Node::builder().temporary()).await?);
    let (dave, carol) = (daves_node.peer("dave").await?, carols_node.peer("carol").await?);
    let (alices_node, alice) = site().await?;
    let doc = dave.host(Doc::default());
    let own = carol.host(Role(carol.open(dave.mint_for(&doc, "doc").outright().await?.ticket()).await?));
    let grant = carol.mint_for(&own, "role").outright().await?;
    let role = alice.open(grant.ticket()).await?;
    Ok(Workspace { doc, carol, grant, alice, role, _kept: ([daves_node, carols_node, alices_node], own) })
}

#[test]
fn a_revoked_viewer_hears_nothing_more() {
    case(async {
        let it = workspace().await?;
        let listener = it.alice.host(Listener::default());
        if it.role.subscribe(&listener).await.is_err() {
            return Ok(());
        }
        it.carol.revoke(it.grant.id()).await?;

        it.doc.append("written after the revocation").await?;
        assert_eq!(listener.heard().await?, [""; 0]);
        Ok(())
    });
}

#[test]
fn a_ticket_that_came_through_the_role_ends_with_it() {
    case(async {
        let it = workspace().await?;
        let Ok(ticket) = it.role.share().await else { return Ok(()) };
        it.carol.revoke(it.grant.id()).await?;

        let written = it.alice.open::<Doc>(&ticket).append("written after the revocation").await;
        assert!(written.is_err(), "Alice can still write to the document");
        Ok(())
    });
}

#[derive(Default, grano::Trace)]
struct Hook(Option<Ref<Hook>>);

#[grano::object]
impl Hook {
    pub fn echo(&self, other: Ref<Hook>) -> Ref<Hook> {
        other
    }

    pub fn fresh(&self) -> Ref<Hook> {
        Ref::new(Hook(None))
    }

    pub fn hang(&mut self, other: Ref<Hook>) {
        self.0 = Some(other);
    }

    pub fn ring(&self) -> grano::Promise<Hook> {
        self.0.as_ref().unwrap().fresh()
    }

    /// The message goes ahead to the hook that this one holds, and comes back for one of this peer's own.
    pub async fn hang_by_way_of_another(&self, visitor: Ref<Hook>) -> grano::Result<()> {
        let own = Ref::new(Hook(None));
        self.0.as_ref().unwrap().echo(&own).hang(visitor.fresh().into_ref()).await?;
        own.ring().resolved().await.map(drop)
    }
}

#[tokio::test(start_paused = true)]
async fn what_came_in_may_go_on_a_promise_that_settles_at_its_holder() -> grano::Result<()> {
    use grano::testing::{Network, give};
    let network = Network::new();
    let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
    let hook = carol.host(Hook(Some(give(&dave, &dave.host(Hook(None)), &carol).await?)));
    give(&carol, &hook.revocable()?.0, &alice).await?.hang_by_way_of_another(alice.host(Hook(None))).await
}

#[derive(grano::Trace)]
struct Porter(#[trace(skip)] tokio::sync::mpsc::UnboundedSender<Ref<Hook>>);

#[grano::object]
impl Porter {
    pub fn take(&self, hook: Ref<Hook>) {
        self.0.send(hook).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_reference_that_came_in_fails_no_call() -> grano::Result<()> {
    use grano::testing::{Network, give};
    let (network, (porter, mut taken)) = (Network::new(), tokio::sync::mpsc::unbounded_channel());
    let (node, carol, dave) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let (alice, daves) = (node.transient_peer(), give(&dave, &dave.host(Hook(None)), &carol).await?);
    give(&carol, &carol.host(Porter(porter)).revocable()?.0, &alice)
        .await?
        .take(alice.host(Hook(None)))
        .await?;
    let hers = taken.recv().await.unwrap();
    node.remove_transient_peer(&alice).await?;
    hers.broken().await;
    daves.hang(&hers).await
}

#[derive(Default, grano::Trace)]
struct Peg(Option<Ref<Hook>>);

#[grano::object]
impl Peg {
    pub fn put(&mut self, hook: Ref<Hook>) {
        self.0 = Some(hook);
    }

    pub fn take(&mut self) -> Ref<Hook> {
        self.0.take().unwrap()
    }
}

// Alice's node is cut off and closes no gate, as a dishonest one would not.
#[tokio::test(start_paused = true)]
async fn a_listener_that_the_host_fetches_through_its_own_grant_is_sent_nothing_more() -> grano::Result<()> {
    use grano::testing::{Network, give};
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let peg = carol.host(Peg::default());
    let ((shared, alices), (first, firsts)) = (peg.revocable()?, peg.revocable()?);
    give(&carol, &shared, &alice).await?.put(alice.host(Hook(None))).await?;

    // A move through such a grant still gives it back as it was.
    first.put(first.take().await?).await?;
    first.put(first.take().resolved().await?).await?;
    first.put(first.take()).await?;
    tokio::time::sleep(crate::support::secs(1)).await;
    firsts.revoke().await;
    let fetched = peg.revocable()?.0.take().resolved().await?;
    fetched.fresh().await?;

    network.cut(&alice, &carol);
    let _revoking = alices.revoke();
    assert_eq!(fetched.oneway().fresh().unwrap_err().kind(), grano::ErrorKind::Revoked);
    Ok(())
}
