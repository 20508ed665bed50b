//! What is counted, and its price.

use Resource::*;

use crate::config::Quotas;

/// Something that is counted for each peer, or for each link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Exports,
    Imports,
    Questions,
    Answers,
    Sessions,
    Certificates,
    /// Gates that it has named to another node, which may ask for them for as long as a certificate lasts.
    Crossings,
    /// References that another node has yet to resolve: imported promises, gifts and those at barriers.
    Promises,
    /// Exports whose holders wait to hear that a gate has closed, and the sets of gates among those.
    Watches,
    WatchedSets,
    /// Sets of gates that were made for references going out through its membranes.
    GateSets,
    /// The state of the streams that it has sent, in bytes.
    StreamBytes,
    RunningMethods,
    /// A link's names and spent certificates, in bytes.
    LinkRows,
    /// The gates that the two sides of a link hold of each other, in bytes.
    LinkGates,
    InboxBytes,
    /// Messages that have been granted a place in its inbox, and have yet to arrive.
    GrantedBytes,
    WaitingBytes,
    /// Large replies that have yet to leave.
    ReplyBytes,
    /// The arguments and state of its running methods.
    RunningBytes,
    /// A link's unacknowledged output.
    LinkOutput,
    /// A link's early batches and unfinished uploads.
    LinkBytes,
}

pub(super) const RESOURCES: usize = Resource::LinkBytes as usize + 1;

#[derive(Clone, Copy)]
pub(super) enum Pool {
    Tables,
    Messages,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    References,
    Calls,
    Gates,
    Messages,
    Waiting,
    Output,
    Replies,
}

pub(super) const KINDS: usize = Kind::Replies as usize + 1;

impl Kind {
    pub(super) const ALL: [Kind; KINDS] = [
        Kind::References,
        Kind::Calls,
        Kind::Gates,
        Kind::Messages,
        Kind::Waiting,
        Kind::Output,
        Kind::Replies,
    ];

    #[inline]
    pub(super) const fn pool(self) -> Pool {
        match self {
            Kind::References | Kind::Calls | Kind::Gates => Pool::Tables,
            Kind::Messages | Kind::Waiting | Kind::Output | Kind::Replies => Pool::Messages,
        }
    }
}

impl Resource {
    pub(super) const ALL: [Resource; RESOURCES] = {
        [
            Exports,
            Imports,
            Questions,
            Answers,
            Sessions,
            Certificates,
            Crossings,
            Promises,
            Watches,
            WatchedSets,
            GateSets,
            StreamBytes,
            RunningMethods,
            LinkRows,
            LinkGates,
            InboxBytes,
            GrantedBytes,
            WaitingBytes,
            ReplyBytes,
            RunningBytes,
            LinkOutput,
            LinkBytes,
        ]
    };

    /// Its kind, and about how many bytes one takes with what it keeps alive.
    #[inline]
    pub(super) const fn price(self) -> (Kind, usize) {
        use Resource::*;
        match self {
            Exports | Imports => (Kind::References, 96),
            Certificates => (Kind::References, 16),
            Crossings => (Kind::References, 32),
            Watches => (Kind::References, 48),
            WatchedSets => (Kind::References, 1536),
            GateSets => (Kind::References, 640),
            StreamBytes => (Kind::References, 1),
            Questions | Answers => (Kind::Calls, 256),
            Sessions => (Kind::Calls, 448),
            Promises => (Kind::Calls, 640),
            RunningMethods => (Kind::Calls, 704),
            LinkRows => (Kind::Calls, 1),
            LinkGates => (Kind::Gates, 1),
            InboxBytes | GrantedBytes | RunningBytes | LinkBytes => (Kind::Messages, 1),
            WaitingBytes => (Kind::Waiting, 1),
            LinkOutput => (Kind::Output, 1),
            ReplyBytes => (Kind::Replies, 1),
        }
    }

    /// About how many bytes this many take.
    pub const fn bytes(self, count: usize) -> usize {
        self.price().1 * count
    }

    #[inline]
    pub(super) fn quota(self, quotas: &Quotas) -> (usize, &'static str) {
        use Resource::*;
        match self {
            Exports => (quotas.exports, "exports"),
            Questions => (quotas.questions, "questions"),
            Sessions => (quotas.sessions, "sessions"),
            Certificates => (quotas.certificates, "certificates"),
            RunningMethods => (quotas.running_methods, "running methods"),
            InboxBytes | GrantedBytes => (quotas.inbox_bytes, "bytes of messages waiting for it"),
            WaitingBytes => (quotas.waiting_bytes, "bytes waiting for credit"),
            RunningBytes => (usize::MAX, "running methods"),
            StreamBytes => (usize::MAX, "streams"),
            Imports => (usize::MAX, "imports"),
            Watches | WatchedSets => (usize::MAX, "watchers"),
            Crossings | GateSets => (usize::MAX, "references that cross a membrane"),
            ReplyBytes => (usize::MAX, "replies"),
            Promises => (usize::MAX, "references that have yet to resolve"),
            Answers => (usize::MAX, "calls to answer"),
            LinkGates => (usize::MAX, "other nodes' gates"),
            LinkRows | LinkOutput | LinkBytes => (usize::MAX, "a link's state"),
        }
    }
}
