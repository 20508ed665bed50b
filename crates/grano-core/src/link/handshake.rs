//! Attaching an authenticated connection to a link.
//!
//! A link is a pair of nonces. Two dials that cross carry the same pair, so they serve the same link.

use std::sync::Arc;

use super::lease::Terms;
use super::{Cursor, Link, Urgency};
use crate::config::check_timing;
use crate::rules::mark;
use crate::wire::{Field, Hello, Nonce, VERSION, encode};
use crate::{Core, Error, PublicKey, Result, Time};

/// The outcome of a hello from a node that dialled us.
pub struct Accepted {
    /// What to send back first.
    pub reply: Vec<u8>,
    /// The link that the connection now serves. If there is none, close the connection after the reply.
    pub link: Option<(Arc<Link>, Cursor)>,
}

fn parse(mut bytes: &[u8]) -> Result<Hello<'_>> {
    let version = u16::take(&mut &*bytes)?;
    if version != VERSION {
        let why = format!("the other node speaks protocol version {version}, and this one speaks {VERSION}");
        return Err(Error::refused(why));
    }
    let hello = Hello::take(&mut bytes)?;
    check_timing(hello.lease, hello.cert_ttl)?;
    Ok(hello)
}

impl Core {
    fn hello(&self, nonce: Nonce, knows: Nonce, received: u64, stamp: Time) -> Vec<u8> {
        let (lease, cert_ttl, hints) =
            (self.config.lease, self.config.cert_ttl, &self.contact().hints.join(" "));
        encode(&Hello { version: VERSION, nonce, knows, received, stamp, lease, cert_ttl, hints })
    }

    /// Answers the hello of node `remote`, whose key the connection has proved.
    pub fn accept(self: &Arc<Self>, remote: PublicKey, hello: &[u8]) -> Accepted {
        match parse(hello).and_then(|hello| self.attach(remote, &hello)) {
            Ok((link, cursor)) => Accepted { reply: link.hello(), link: Some((link, cursor)) },
            Err(error) => {
                tracing::debug!(node = ?remote, %error, "refused a hello");
                Accepted { reply: self.hello(0, 0, 0, Time(0)), link: None }
            }
        }
    }

    fn attach(self: &Arc<Self>, remote: PublicKey, hello: &Hello<'_>) -> Result<(Arc<Link>, Cursor)> {
        if remote == self.key() || hello.nonce == 0 {
            return Err(Error::refused("a node does not link to itself, or without a nonce"));
        }
        let current = self.open_link(&remote);
        let link = if hello.knows != 0 {
            mark("a hello resumed a link");
            current
                .filter(|link| link.nonce == hello.knows)
                .ok_or_else(|| Error::refused("that link is over"))?
        } else {
            if let Some(old) = current.filter(|link| link.terms.get().is_some_and(|t| t.nonce != hello.nonce))
            {
                mark("a fresh hello replaced a link");
                old.abandon("the other node started afresh");
            }
            self.link_to(remote, std::iter::empty())?
        };
        let cursor = link.bind(hello)?;
        Ok((link, cursor))
    }
}

impl Link {
    /// What to send first on a connection that we dialled.
    pub fn hello(&self) -> Vec<u8> {
        let mut state = self.state.lock();
        if !self.is_closed() {
            state.lease.last_stamp = self.core.now();
        }
        let knows = self.terms.get().map_or(0, |terms| terms.nonce);
        self.core.hello(self.nonce, knows, state.stream.received.number, state.lease.last_stamp)
    }

    /// Takes the reply to our hello. After an error, drop the connection.
    pub fn confirm(self: &Arc<Self>, reply: &[u8]) -> Result<Cursor> {
        let hello = parse(reply).inspect_err(|error| self.abandon(error.message()))?;
        if hello.nonce == 0 && !self.is_bound() {
            return Err(Error::not_delivered("the other node takes no link just now"));
        } else if hello.knows != self.nonce || hello.nonce == 0 {
            // No proof that the old process is gone, so the fence still applies.
            mark("a redial found the link forgotten");
            let why = "the other node has restarted, or given this link up";
            self.abandon(why);
            return Err(Error::not_delivered(why));
        }
        self.bind(&hello)
    }

    fn bind(self: &Arc<Self>, hello: &Hello<'_>) -> Result<Cursor> {
        self.with(|link| {
            let now = self.core.now();
            let Hello { nonce, lease, cert_ttl, .. } = *hello;
            link.check_lease(now);
            if !self.is_bound() {
                // The first echo gets a whole lease, however long the dialling took.
                self.renew(now, true);
            }
            if self.terms.get_or_init(|| Terms { nonce, lease, cert_ttl }).nonce != nonce {
                link.sever("the other node started afresh");
            }
            if let Some(reason) = link.state.phase.reason() {
                return Err(Error::not_delivered(reason));
            }
            link.hear(hello.stamp, now);
            self.learn_hints(hello.hints.split_whitespace());
            self.want_flush(Urgency::Normal);
            Ok(Cursor { sent: hello.received.min(link.state.stream.sealed.number), said_goodbye: false })
        })
    }
}
