//! A peer's root object, which anyone may call, and which opens tickets, saves references and lends parents' gates.
//! At a keeper it also revokes for the home.

use std::sync::Arc;

use grano_vat::{BoxFuture, Call, Cap, Error, Method, Payload, Result, Servant, turn};

use crate::data;
use crate::durable::grants::ended_as_revoked;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::node_bootstrap::{arguments, fixed};
use crate::durable::leadership::term::moved;
use crate::tickets::requests::{
    BINDER, INQUIRE, OPEN, OPEN_HERE, PARENT, RELEASE, REOPEN, REVOKE, SAVER, TALLY, WITHDRAW, is_unserved,
};
use crate::tickets::{GrantId, Secret};

const METHODS: [&str; 11] =
    [OPEN, OPEN_HERE, PARENT, REOPEN, RELEASE, WITHDRAW, TALLY, INQUIRE, SAVER, REVOKE, BINDER];

pub(in crate::durable) fn install(peer: &Arc<grano_vat::Peer>, tenant: Arc<Tenant>) {
    peer.set_root(peer.host(Box::new(Bootstrap(tenant))));
}

struct Bootstrap(Arc<Tenant>);

impl Bootstrap {
    /// Answers a call that shows a secret.
    async fn open(&self, method: &str, call: Payload) -> Result<Cap> {
        let [secret] = arguments(&call)?;
        let secret = Secret(fixed(secret)?);
        let term = self.0.leased()?;
        let opened = match method {
            PARENT => self.0.lender(&term, &secret).await,
            REOPEN => self.0.reopen_saved(&term, &secret).await.map_err(ended_as_revoked),
            RELEASE => self.0.release_saved(&term, &secret).await,
            WITHDRAW => self.0.withdrawer(&term, &secret).await,
            BINDER => self.0.binder(&term),
            TALLY => self.0.teller(&term, &secret),
            INQUIRE => self.0.informant(&term, &secret),
            _ => self.0.open(&term, &secret).await,
        };
        // After a move's cut a new reference would start nothing, and might get no pass. Its opener asks the next node.
        let is_too_late =
            matches!(method, OPEN | OPEN_HERE) && opened.is_ok() && term.tenure.has_stopped_work();
        // Without the lease, even a refusal may be out of date.
        if self.0.group.is_leased(&term) && !is_too_late { opened } else { Err(moved()) }
    }

    async fn open_here(&self, call: Payload) -> Result<Cap> {
        match self.open(OPEN, call.clone()).await {
            Err(error) if is_unserved(&error) && self.0.group.outlast_lapse().await => {
                self.open(OPEN, call).await
            }
            opened => opened,
        }
    }

    async fn revoke(&self, is_from_home: bool, call: Payload) -> Result<bool> {
        if !is_from_home {
            return Err(Error::refused("only a peer's home node may revoke its grants"));
        }
        let [id] = arguments(&call)?;
        let term = self.0.leased()?;
        self.0.revoke_one(&term, GrantId(fixed(id)?)).await
    }
}

impl Servant for Bootstrap {
    fn method(&self, name: &str) -> Option<Method> {
        let index = METHODS.iter().position(|method| *method == name)?;
        Some(Method { index: index as u32, exclusive: false, is_async: true })
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        let home = self.0.group.home;
        let is_from_home = turn::caller().is_some_and(|caller| caller.peer == home && caller.node == home);
        let here = self.0.group.services.key;
        let is_from_here = turn::caller().is_none_or(|caller| caller.node == here);
        Box::pin(async move {
            call.responder.reply(match METHODS[call.method as usize] {
                OPEN_HERE if is_from_here => self.open_here(call.payload).await.map(Payload::of_cap),
                SAVER => self.0.saver().map(Payload::of_cap),
                method @ (OPEN | OPEN_HERE | PARENT | REOPEN | RELEASE | WITHDRAW | TALLY | INQUIRE
                | BINDER) => self.open(method, call.payload).await.map(Payload::of_cap),
                _ => self.revoke(is_from_home, call.payload).await.and_then(|found| data::encode(&found)),
            });
        })
    }

    fn type_name(&self) -> &'static str {
        "Bootstrap"
    }
}
