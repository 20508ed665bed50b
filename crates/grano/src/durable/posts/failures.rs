//! What becomes of a post that has not plainly run: its fallback is sent, or else it is listed.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Payload, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::drafts::Past;
use super::restored::Echo;
use super::rows::{self, Alarm, AlarmId, Content, Setter, Setting, Under};
use super::{DAY, Millis, millis};
use crate::durable::grants::{SavedAccess, has_ended};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName, Space};
use crate::tickets::requests::LEFT_CLOSED;
use crate::{Peer, Value, data};

const LISTED_FOR: Millis = 90 * DAY;

/// See [`Closure`].
const REOPENING: Duration = Duration::from_secs(30);

/// How often a post is tried whose turn is undone by its own fault.
const TRIES: u8 = 3;

/// Only a receiver's runtime answers a post's call, so no method can say this.
const OWN_FAULT: &str = "this post is at fault: ";

/// Marks why a post's turn is undone, if no disk, keeper or other caller has a part in that.
pub(super) fn own_fault(why: &Error) -> Error {
    Error::failed(format_args!("{OWN_FAULT}{}", why.message()))
}

/// A post that did not plainly take effect, from [`Peer::failed_posts`].
#[derive(Clone, Debug)]
pub struct FailedPost {
    /// The object that sent it.
    pub sender: ObjectName,
    /// The method that it was for. It is empty for posts that a receiver has lost in a restore.
    pub method: String,
    /// That method's arguments.
    pub arguments: Vec<Value>,
    /// `Failed` if its method returned that error, and `OutcomeUnknown` if nobody can tell any more whether it ran.
    /// With any other kind it was undelivered.
    pub error: Error,
    /// When it was listed.
    pub time: SystemTime,
    key: Vec<u8>,
}

/// Another node can make an error as long as it likes.
pub(super) fn brief(error: &Error) -> String {
    error.message()[..error.message().floor_char_boundary(256)].to_owned()
}

/// An error as a record holds it.
#[derive(Serialize, Deserialize)]
pub(super) struct Reason(u8, String);

impl From<&Error> for Reason {
    fn from(error: &Error) -> Self {
        Self(error.kind() as u8, brief(error))
    }
}

impl From<Reason> for Error {
    fn from(Reason(kind, message): Reason) -> Self {
        Error::new(*ErrorKind::ALL.get(usize::from(kind)).unwrap_or(&ErrorKind::OutcomeUnknown), message)
    }
}

/// Tells when to give up on the first post of a queue.
#[derive(Default)]
pub(super) struct Tries(u8);

impl Tries {
    /// For an error of the call that brought it. The kind of the result says that it did not run.
    pub fn give_up_at(&mut self, error: &Error) -> Option<Error> {
        if error.kind() != ErrorKind::Failed {
            return (is_final(error) || error.kind() == ErrorKind::Invalid).then(|| error.clone());
        }
        let (_, fault) = error.message().split_once(OWN_FAULT)?;
        self.0 = self.0.saturating_add(1);
        let why = format_args!("its turn was undone {TRIES} times: {fault}");
        (self.0 >= TRIES).then(|| Error::new(ErrorKind::Cancelled, why))
    }
}

/// Whether access has ended for good.
pub(super) fn is_final(error: &Error) -> bool {
    error.kind() == ErrorKind::Revoked || has_ended(error)
}

/// Keeps a post whose grant has been left closed after a restore from holding up others for ever.
#[derive(Default)]
pub(super) struct Closure(Option<Instant>);

impl Closure {
    /// Whether that is the error, and the operator has had time to reopen one grant after another.
    pub fn has_lasted(&mut self, error: &Error) -> bool {
        error.message().contains(LEFT_CLOSED)
            && self.0.get_or_insert_with(Instant::now).elapsed() >= REOPENING
    }
}

/// If it sets a fallback, it returns from where to look for that.
pub(super) fn note(
    (tenant, term): (&Tenant, &LeaderTerm),
    sender: &ObjectName,
    post: Content,
    past: Past,
    why: &Error,
    batch: &mut Batch,
) -> Option<AlarmId> {
    let Some(call) = post.fallback.filter(|_| why.did_not_run()) else {
        list(tenant, sender, &post.call, why, batch);
        return None;
    };
    let (under, content) = (Under::Known(SavedAccess::default()), Content { call, fallback: None });
    let (now, Past { echo, lineage }) = (millis(term.core.date()), past);
    let id = AlarmId::of_fallback(now, rand::random());
    let setting = Some(Setting {
        setter: Setter::of(&SavedAccess::default()),
        is_for_unknown_share: true,
        earliest: echo.map_or(now, |echo| echo.0),
        lineage,
    });
    let generation = Echo::generation(echo, term);
    Alarm { to: None, under, content, generation, setting }.put(tenant.space, sender, id, batch);
    Some(id)
}

/// Returns the entry's id.
pub(super) fn list(
    tenant: &Tenant,
    sender: &ObjectName,
    call: &Bytes,
    why: &Error,
    batch: &mut Batch,
) -> Vec<u8> {
    tracing::warn!(peer = tenant.name, object = %sender, error = ?brief(why), "a post has failed");
    let now = millis(tenant.services().core.date());
    let id = [&now.to_be_bytes()[..], &rand::random::<[u8; 16]>()].concat();
    batch.put(&key_of(tenant, &id), &records::to_bytes(&(sender, call, Reason::from(why))));
    id
}

/// Gives an entry for lost posts another error, or deletes it.
pub(super) fn amend(tenant: &Tenant, sender: &ObjectName, id: &[u8], why: Option<Error>, batch: &mut Batch) {
    match why {
        Some(why) => {
            batch.put(&key_of(tenant, id), &records::to_bytes(&(sender, Bytes::new(), Reason::from(&why))))
        }
        None => batch.delete(&key_of(tenant, id)),
    }
}

fn key_of(tenant: &Tenant, id: &[u8]) -> Vec<u8> {
    [&rows::failures(tenant.space)[..], id].concat()
}

/// The keys of those that have been listed for long enough. It blocks.
pub(super) fn outdated(term: &LeaderTerm, space: Space) -> impl Iterator<Item = Result<Vec<u8>>> + use<> {
    let end = millis(term.core.date()).saturating_sub(LISTED_FOR).to_be_bytes();
    let all = term.scan_after(rows::failures(space), None, 1);
    all.take_while(move |entry| !entry.as_ref().is_ok_and(|(key, _)| key[..] >= end[..]))
        .map(move |entry| Ok([rows::failures(space), entry?.0].concat()))
}

pub(super) fn method_and_arguments(call: Bytes) -> Result<(String, Vec<Value>)> {
    match Payload::of_bytes(call.into()).split_call() {
        Some((method, rest)) => Ok((method.to_owned(), data::decode(Payload::of_bytes(rest.to_vec()))?)),
        None => Ok(Default::default()),
    }
}

impl Peer {
    /// Up to `limit` of this peer's posts that have failed in the last 90 days, oldest first, from after `after`.
    ///
    /// One that was undelivered and had a [fallback](crate::Post::if_undelivered) is not among them.
    ///
    /// - A post that is undelivered is listed, as after its method has panicked three times, or made a change that cannot be saved.
    ///   One whose method returned an error is listed as `Failed`. Neither holds up later posts.
    /// - If its sender is restored from a backup, no post to another object runs twice. A timed one that fell due
    ///   since the backup is listed as `OutcomeUnknown`, and neither sent nor refunded. So is what an alarm or a post
    ///   sends that may have run since then. What a keyed call sends is known again by its receiver, and is listed unless
    ///   it is the very same single post.
    /// - If its receiver is restored, the effects of posts since that backup are lost, and their number is listed.
    ///   The entry shrinks if a later backup brings some back. For a saved reference that was dropped over 30 days
    ///   ago, it is a least number. A sender asks about that every 30 s.
    pub async fn failed_posts(&self, after: Option<&FailedPost>, limit: usize) -> Result<Vec<FailedPost>> {
        let tenant = Tenant::of(self)?;
        let after = after.map(|post| &post.key[..]);
        let entries = tenant.serving().await?.scan_after(rows::failures(tenant.space), after, limit);
        let posts = entries.take(limit).map(|entry| {
            let (key, record) = entry?;
            let (sender, call, why): (_, Bytes, Reason) = records::from_bytes(&record)?;
            let (method, arguments) = method_and_arguments(call)?;
            let time = UNIX_EPOCH + Duration::from_millis(rows::leading_number(&key)?);
            Ok(FailedPost { sender, method, arguments, error: why.into(), time, key })
        });
        tenant.services().blocking(move || posts.collect()).await
    }
}
