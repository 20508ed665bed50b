//! A tenant's posts that have no verdict yet, for its operator and for its removal.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano_vat::Result;

use super::failures::method_and_arguments;
use super::rows::{self, Alarm, AlarmId, Content, Keys, Letter};
use super::{Millis, millis};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName, Space};
use crate::{Peer, Value};

/// A post or an alarm that is not known to have taken effect, from [`Peer::waiting_posts`].
#[derive(Clone, Debug)]
pub struct WaitingPost {
    /// The object that sent it.
    pub sender: ObjectName,
    /// The method that it is for.
    pub method: String,
    /// That method's arguments.
    pub arguments: Vec<Value>,
    /// Whether it is for its own sender.
    pub is_own: bool,
    /// Until when it is kept back.
    pub time: Option<SystemTime>,
    key: Vec<u8>,
}

struct Waiting {
    key: Vec<u8>,
    sender: ObjectName,
    content: Content,
    is_own: bool,
    /// Zero for at once.
    time: Millis,
}

/// In the order of their keys, which has alarms before the letters that they become. It blocks.
fn all(term: Arc<LeaderTerm>, space: Space, after: &[u8]) -> impl Iterator<Item = Result<Waiting>> + use<> {
    let scan = |prefix: Vec<u8>| {
        let rest = after.strip_prefix(&prefix[..]);
        (rest.is_some() || *after < *prefix).then(|| term.scan_after(prefix, rest, 8)).into_iter().flatten()
    };
    let letters = scan(rows::letters(space)).map(move |row| {
        let (key, letter) = row?;
        let Letter { sender, content, .. } = records::from_bytes(&letter)?;
        Ok(Waiting { key: [rows::letters(space), key].concat(), sender, content, is_own: false, time: 0 })
    });
    let alarms = scan(rows::timetable(space)).map(move |row| {
        let (key, sender) = row?;
        let (id, sender) = (AlarmId::from_key(&key)?, records::from_bytes(&sender)?);
        let alarm: Option<Alarm> = term.read(&Keys::of(space, &sender).alarm(id))?;
        let (key, time) = ([rows::timetable(space), key].concat(), id.time);
        Ok(alarm.map(|Alarm { to, content, .. }| Waiting {
            key,
            sender,
            content,
            is_own: to.is_none(),
            time,
        }))
    });
    alarms.filter_map(Result::transpose).chain(letters)
}

/// How many posts a tenant's removal would lose, up to `most`. An object's own later alarms just end with it. It blocks.
pub(in crate::durable) fn owed(term: Arc<LeaderTerm>, space: Space, most: usize) -> Result<u64> {
    let now = millis(term.core.date());
    let owed = all(term, space, &[]).filter(|post| !post.as_ref().is_ok_and(|it| it.is_own && it.time > now));
    owed.take(most).try_fold(0, |count, post| post.map(|_| count + 1))
}

impl Peer {
    /// Up to `limit` of this peer's alarms and then of its undelivered posts, from after `after`.
    ///
    /// One that has been delivered stays among them for up to 5 s.
    pub async fn waiting_posts(&self, after: Option<&WaitingPost>, limit: usize) -> Result<Vec<WaitingPost>> {
        let tenant = Tenant::of(self)?;
        let all = all(tenant.serving().await?, tenant.space, after.map_or(&[], |post| &post.key));
        let posts = all.take(limit).map(|post| {
            let Waiting { key, sender, content, is_own, time } = post?;
            let (method, arguments) = method_and_arguments(content.call)?;
            let time = (time > 0).then(|| UNIX_EPOCH + Duration::from_millis(time));
            Ok(WaitingPost { sender, method, arguments, is_own, time, key })
        });
        tenant.services().blocking(move || posts.collect()).await
    }
}
