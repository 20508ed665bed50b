//! Looks names up through the C library, so that they mean what they do to every other program.
//!
//! A look-up blocks, for half a minute if no server answers, and cannot be cancelled. So each has a thread.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread::Builder;

use crossbeam_channel::{Receiver, Sender};
use foldhash::HashMap;
use grano_vat::LinkId;

use crate::socket;
use crate::wakeup::Wakeup;

const MAX_LOOKUPS: usize = 1024;
/// A look-up holds a socket for each of up to three servers, and all of them get a quarter of the open files at most.
const FILES_PER_LOOKUP: usize = 16;
/// One node may cause look-ups up to this part of the room that is left.
const SHARE: usize = 4;

/// The addresses of a hint, or why there are none.
pub(crate) type Outcome = Result<Vec<SocketAddr>, String>;

/// How much of the room for look-ups one may take. Strangers choose names, and can choose some that never resolve.
#[derive(Clone, Copy)]
pub(crate) enum Claim {
    /// The operator gave the name, so it needs no room.
    Trusted,
    /// A link's only look-up, for a name that has not failed it.
    First,
    /// Any other, which leaves half of the room free.
    Spare,
}

struct Lookup {
    waiting: Vec<LinkId>,
    /// See [`Lookups::start`].
    cause: Option<LinkId>,
}

pub(crate) struct Lookups {
    running: HashMap<String, Lookup>,
    most: usize,
    wakeup: Arc<Wakeup>,
    answer: Sender<(String, Outcome)>,
    answers: Receiver<(String, Outcome)>,
}

impl Lookups {
    pub(crate) fn new(wakeup: Arc<Wakeup>) -> Self {
        let (answer, answers) = crossbeam_channel::unbounded();
        let most = MAX_LOOKUPS.min(socket::descriptors() / FILES_PER_LOOKUP);
        Self { running: HashMap::default(), most, wakeup, answer, answers }
    }

    /// Returns whether [`Self::next_answer`] will have one for `link`. If not, ask again later.
    ///
    /// `cause` is the link of the node that gave the name, unless this node's own program did.
    pub(crate) fn start(&mut self, hint: &str, link: LinkId, claim: Claim, cause: Option<LinkId>) -> bool {
        if let Some(lookup) = self.running.get_mut(hint) {
            lookup.waiting.push(link);
            return true;
        }
        let room = match (claim, cause) {
            (Claim::Trusted, _) => usize::MAX,
            (Claim::First, None) => self.most,
            (Claim::First, Some(_)) => self.most * 3 / 4,
            (Claim::Spare, _) => self.most / 2,
        };
        let free = room.saturating_sub(self.running.len());
        let caused = || self.running.values().filter(|it| it.cause == cause).count();
        if free == 0 || cause.is_some() && caused() * SHARE >= free {
            return false;
        }
        let (text, answer, wakeup) = (hint.to_owned(), self.answer.clone(), Arc::downgrade(&self.wakeup));
        let spawned = Builder::new().name("grano-lookup".into()).spawn(move || {
            let outcome = resolve(&text).map_err(|error| format!("{text:?}: {error}"));
            _ = answer.send((text, outcome));
            wakeup.upgrade().inspect(|wakeup| wakeup.wake());
        });
        spawned.map(|_| self.running.insert(hint.to_owned(), Lookup { waiting: vec![link], cause })).is_ok()
    }

    pub(crate) fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    /// A hint, what it led to, and the links that asked.
    pub(crate) fn next_answer(&mut self) -> Option<(String, Outcome, Vec<LinkId>)> {
        let (hint, outcome) = self.answers.try_recv().ok()?;
        let links = self.running.remove(&hint)?.waiting;
        Some((hint, outcome, links))
    }
}

/// The host and port of a hint that is not a plain address: a name, or an IPv6 address with its interface's name.
pub(crate) fn split(hint: &str) -> Option<(&str, u16)> {
    let (host, port) = hint.rsplit_once(':')?;
    let is_name =
        |it: &str| !it.is_empty() && it.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
    let is_zoned = |(ip, zone): (&str, _)| ip.parse::<std::net::Ipv6Addr>().is_ok() && is_name(zone);
    let host = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(inner) => inner.split_once('%').is_some_and(is_zoned).then_some(inner),
        None => is_name(host).then_some(host),
    };
    host.zip(port.parse().ok())
}

fn resolve(hint: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(split(hint).ok_or_else(|| io::Error::other("expected a host:port"))?.to_socket_addrs()?.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_server_is_asked_about_a_malformed_name() {
        assert_eq!(split("Node_7.test.:7"), Some(("Node_7.test.", 7)));
        for hint in ["seven", "seven:70000", "a b:7", ":7", "[seven]:7", "[fe80::7%]:7", "[seven%lo]:7"] {
            assert_eq!(split(hint), None, "{hint}");
        }
    }

    #[test]
    fn a_link_local_address_may_name_its_interface() {
        assert_eq!(resolve("[fe80::7%lo]:7").unwrap(), ["[fe80::7%1]:7".parse().unwrap()]);
    }
}
