//! A keeper that is still delivering a message of a peer that has left it.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use grano::{Node, Peer, Ref, Result, Ticket};
use tokio::sync::Notify;

use crate::stage::{eventually, home_with, members, secs};

pub static TAKINGS: AtomicU32 = AtomicU32::new(0);
pub static OPENING: Notify = Notify::const_new();

pub struct Till;

#[grano::object]
impl Till {
    pub async fn stay_closed(&mut self) {
        OPENING.notified().await;
    }

    pub fn credit(&mut self) {
        TAKINGS.fetch_add(1, SeqCst);
    }
}

pub struct Town {
    pub home: Node,
    pub keepers: [Node; 2],
    pub ticket: Ticket,
    /// The port of the keeper that had her.
    pub visited: u16,
    _shop: (Node, Ref<Till>),
}

impl Town {
    /// Carol is at home again, and the keeper that had her has a message of hers waiting at a shop.
    pub async fn after_a_visit() -> Result<Self> {
        let ((home, keepers), (shop, owner)) =
            (members(Node::builder).await?, home_with(Node::builder()).await?);
        home.peer("carol").await?;
        let till = owner.host(Till);
        till.oneway().stay_closed()?;
        let mut town = Self {
            home,
            keepers,
            ticket: owner.mint_for(&till, "till").await?.into_ticket(),
            visited: 0,
            _shop: (shop, till),
        };
        town.move_away().await?.open::<Till>(&town.ticket).await?.oneway().credit()?;
        let keeper = town.keepers.iter().find(|keeper| !keeper.hosted_peers().is_empty());
        town.visited = keeper.expect("she is away").local_addr().port();
        town.move_home().await;
        Ok(town)
    }

    fn guest(&self) -> Option<Peer> {
        self.keepers.iter().flat_map(Node::hosted_peers).next()
    }

    pub async fn move_away(&self) -> Result<Peer> {
        assert!(eventually(secs(30), || self.home.ledger_status()[0].is_in_step).await);
        self.home.drain().await?;
        assert!(eventually(secs(30), || self.guest().is_some()).await);
        Ok(self.guest().expect("just seen"))
    }

    pub async fn move_home(&self) {
        self.home.undrain();
        let is_home = || self.guest().is_none() && self.home.ledger_status()[0].is_serving;
        assert!(eventually(secs(60), is_home).await);
    }
}
