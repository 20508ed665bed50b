//! Plain tasks and threads, which may be working for any share of their process.

use grano::{Fallible, Node, Peer, Result, Ticket};

/// It knows a tenant who shares nothing, on another node of this process.
struct Plan(Peer);

#[grano::object]
impl Plan {
    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Plan>("roof").under(&grano::access()?).await?.into_ticket())
    }

    pub async fn share_as_another(&self, in_thread: bool) -> Result<Ticket> {
        let grant = Peer::current().unwrap().mint::<Plan>("roof").outright().await?;
        let own = self.0.open::<Plan>(grant.ticket()).await?;
        match in_thread {
            true => std::thread::spawn(move || own.share()).join().unwrap().await,
            false => tokio::spawn(async move { own.share().await }).await.unwrap(),
        }
    }
}

/// Carol, and a ticket to her plan that Bob has used.
async fn shared_plan() -> Result<([Node; 2], Peer, Ticket)> {
    let clients = Node::builder().start().await?;
    let helper = clients.transient_peer();
    let node = Node::builder().temporary().restore(move |_| Ok(Plan(helper.clone()))).start().await?;
    let carol = node.peer("carol").await?;
    let ticket = carol.mint::<Plan>("roof").outright().await?.into_ticket();
    node.transient_peer().open::<Plan>(&ticket).share().await?;
    Ok(([node, clients], carol, ticket))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shared_methods_task_gets_no_lasting_ticket_as_another_tenant() -> Fallible<()> {
    let ([node, _clients], _, ticket) = shared_plan().await?;
    let plan = node.transient_peer().open::<Plan>(&ticket).await?;
    for in_thread in [false, true] {
        let error = plan.share_as_another(in_thread).await.unwrap_err();
        assert!(error.message().contains("whose share is unknown here"), "{error}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_web_handler_that_does_as_its_error_advises_can_mint() -> Fallible<()> {
    let ([_node, clients], carol, ticket) = shared_plan().await?;
    for peer in [carol, clients.transient_peer()] {
        let ticket = ticket.clone();
        let handler = async move {
            let share = || {
                let plan = peer.open::<Plan>(&ticket);
                async move { plan.share().await }
            };
            let why = share().await.unwrap_err();
            assert!(why.message().contains("`peer.spawn_own`"), "{why}");
            peer.spawn_own(share()).await?
        };
        tokio::spawn(handler).await??;
    }
    Ok(())
}
