//! A peer's root object, which anyone may call, and which only opens tickets.

use std::sync::Arc;

use grano_vat::{BoxFuture, Call, Cap, Method, Payload, Result, Servant};

use super::group::Tenant;
use super::node_bootstrap::arguments;
use super::term::moved;
use crate::tickets::Secret;
use crate::tickets::requests::OPEN;

pub(super) fn install(peer: &Arc<grano_vat::Peer>, tenant: Arc<Tenant>) {
    peer.set_root(peer.host(Box::new(Bootstrap(tenant))));
}

struct Bootstrap(Arc<Tenant>);

impl Bootstrap {
    async fn open(&self, call: Payload) -> Result<Cap> {
        let [secret] = arguments(&call)?;
        let secret = Secret(super::node_bootstrap::fixed(secret)?);
        let term = self.0.group.leased().ok_or_else(moved)?;
        let opened = self.0.open(&term, &secret).await;
        // Without the lease, even a refusal may be out of date.
        if self.0.group.is_leased(&term) { opened } else { Err(moved()) }
    }
}

impl Servant for Bootstrap {
    fn method(&self, name: &str) -> Option<Method> {
        (name == OPEN).then_some(Method { index: 0, exclusive: false, is_async: true })
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        Box::pin(async move { call.responder.reply(self.open(call.payload).await.map(Payload::of_cap)) })
    }

    fn type_name(&self) -> &'static str {
        "Bootstrap"
    }
}
