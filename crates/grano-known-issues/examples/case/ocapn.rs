//! Nodes that speak OCapN to each other.

use grano::{Fallible, Node, Object, Peer, Ref};
use grano_ocapn::{Config, Ocapn};

use crate::stage::home_with;

/// A node with one tenant, and an OCapN endpoint.
pub struct Party {
    _node: Node,
    pub me: Peer,
    pub ocapn: Ocapn,
}

impl Party {
    pub async fn start() -> Fallible<Self> {
        Self::start_with(Config::default()).await
    }

    pub async fn start_with(config: Config) -> Fallible<Self> {
        let (node, me) = home_with(Node::builder()).await?;
        let config = Config { listen: Some("127.0.0.1:0".parse()?), ..config };
        Ok(Self { ocapn: Ocapn::start(&node.peer("ocapn").await?, config).await?, me, _node: node })
    }

    /// Hosts an object, and returns the reference that `holder` gets by opening its ticket over OCapN.
    pub async fn offer<O: Object>(&self, object: O, holder: &Self) -> Fallible<Ref<O::Interface>> {
        let object = self.me.host(object);
        let link = self.ocapn.sturdy_ref(self.me.mint_for(&object, "it").await?.ticket());
        Ok(holder.ocapn.open::<O::Interface>(&link).await?)
    }
}
