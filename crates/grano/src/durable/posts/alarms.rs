//! Rings one object's alarms, in order, each through the gates of the call that set it.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use grano_ledger::Batch;
use grano_vat::{Cap, Error, Gates, Reply, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::failures::{self, Reason, Tries, is_final};
use super::millis;
use super::office::{Round, Worker, page};
use super::opening::{ALARM, sealed};
use super::rows::{Alarm, AlarmId, Keys, Under};
use crate::durable::grants::{SavedAccess, deleted, ended_as_revoked};
use crate::durable::records::{self, ObjectRecord};
use crate::durable::task_error;
use crate::durable::term::LeaderTerm;

/// How long later alarms wait for one whose sharer's node is slow to answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// The call that has an object take one of its alarms.
#[derive(Serialize, Deserialize)]
pub(super) struct Ring {
    /// See [`Ringers`](super::Ringers).
    pub password: u128,
    pub id: AlarmId,
    /// The one that must have rung first.
    pub after: Option<AlarmId>,
    /// Present if it is undelivered.
    pub refusal: Option<Reason>,
}

impl Alarm {
    /// `None` if it could not be saved.
    pub fn access(&self, term: &LeaderTerm, keys: Keys, id: AlarmId) -> Result<Option<SavedAccess>> {
        match &self.under {
            Under::Known(access) => Ok(Some(access.clone())),
            Under::Vouched => Ok(term.read(&keys.access(id))?.flatten()),
        }
    }
}

pub(super) struct Ringer<'a> {
    worker: &'a Worker,
    /// The alarm that last had an error.
    troubled: Option<(AlarmId, Tries)>,
    asking: HashMap<SavedAccess, Asking>,
}

/// The gates of an access, and until when others wait for them.
type Asking = (Shared<BoxFuture<'static, Result<Gates>>>, Instant);

/// One pass through an object's due alarms.
#[derive(Default)]
struct Pass {
    last: Option<Vec<u8>>,
    /// The accesses whose gates cannot be had now. Their alarms wait, and hold up nobody else's.
    waiting: HashMap<SavedAccess, Error>,
}

impl<'a> Ringer<'a> {
    pub fn new(worker: &'a Worker) -> Self {
        Self { worker, troubled: None, asking: HashMap::new() }
    }

    pub async fn round(&mut self) -> Result<Round> {
        let Worker { tenant, term, sender, .. } = self.worker;
        let (memory, mut pass) = (term.memory(tenant.space), Pass::default());
        while !self.worker.bell.is_for_deletion() {
            let loading = memory.ringers.loading.acquire().await;
            let due = self.read(&mut pass.last, millis(term.core.date())).await?;
            if due.is_empty() {
                return pass.waiting.into_values().next().map_or(Ok(Round::Idle), Err);
            }
            let object = tenant.object(term, sender).await;
            drop(loading);
            if object.is_err()
                && let Some(ObjectRecord::Deleted) = term.read(&tenant.space.object(sender))?
            {
                break;
            }
            self.ring(&object?, due, &mut pass).await?;
        }
        self.cancel().await
    }

    /// The next of those that are due by `time`.
    async fn read(&self, last: &mut Option<Vec<u8>>, time: u64) -> Result<Vec<(AlarmId, Alarm)>> {
        let rows = page(self.worker.scan(self.worker.keys.alarms(), last.as_deref()));
        let is_later = move |key: &[u8]| AlarmId::from_key(key).is_ok_and(|id| id.time > time);
        let due = rows.take_while(move |row| !row.as_ref().is_ok_and(|(key, _)| is_later(key)));
        let due: Vec<_> = self.worker.tenant.services().blocking(move || due.collect()).await?;
        due.last().inspect(|(key, _)| *last = Some(key.clone()));
        due.iter().map(|(key, row)| Ok((AlarmId::from_key(key)?, records::from_bytes(row)?))).collect()
    }

    /// Those of one access go together, so that they share a sync.
    async fn ring(&mut self, object: &Cap, due: Vec<(AlarmId, Alarm)>, pass: &mut Pass) -> Result<()> {
        let Worker { term, keys, .. } = self.worker;
        let due = due.into_iter().map(|(id, alarm)| Ok((id, alarm.access(term, *keys, id)?)));
        let (due, mut calls) = (due.collect::<Result<Vec<_>>>()?, Vec::<(AlarmId, Reply)>::new());
        due.iter().filter_map(|(_, access)| access.as_ref()).for_each(|access| _ = self.ask(access));
        for alarms in Vec::from_iter(due.chunk_by(|one, next| one.1 == next.1)) {
            let gates = match &alarms[0].1 {
                None => Err(Error::not_delivered("the access that it was set under could not be saved")),
                Some(access) if pass.waiting.contains_key(access) => continue,
                Some(access) => match self.gates(access).await {
                    Err(error) if !is_final(&error) => {
                        pass.waiting.insert(access.clone(), error);
                        continue;
                    }
                    gates => gates.map_err(ended_as_revoked),
                },
            };
            for &(id, _) in alarms {
                calls.push((id, self.call(object, id, calls.last().map(|(id, _)| *id), gates.as_ref())?));
            }
        }
        for (id, reply) in calls {
            let Err(error) = reply.await else { continue };
            self.troubled.take_if(|(earlier, _)| *earlier != id);
            if let Some(why) = self.troubled.get_or_insert((id, Tries::default())).1.give_up_at(&error) {
                self.call(object, id, None, Err(&why))?.await?;
                pass.last = None;
                return Ok(());
            }
            return Err(error);
        }
        Ok(())
    }

    fn ask(&mut self, access: &SavedAccess) -> Asking {
        let start = |access: &SavedAccess| {
            let (tenant, term, access) =
                (self.worker.tenant.clone(), self.worker.term.clone(), access.clone());
            let task = tokio::spawn(async move { tenant.gates_as_saved(&term, &access).await });
            (task.map(|gates| gates.map_err(task_error)?).boxed().shared(), Instant::now() + PATIENCE)
        };
        self.asking.entry(access.clone()).or_insert_with_key(start).clone()
    }

    async fn gates(&mut self, access: &SavedAccess) -> Result<Gates> {
        let (gates, until) = self.ask(access);
        let late = |_| Error::not_delivered("a sharer's node has yet to answer");
        let gates = timeout_at(until, gates).await.map_err(late)?;
        self.asking.remove(access);
        gates
    }

    /// With an error in place of its gates, the alarm is undelivered.
    fn call(
        &self,
        object: &Cap,
        id: AlarmId,
        after: Option<AlarmId>,
        gates: std::result::Result<&Gates, &Error>,
    ) -> Result<Reply> {
        let Worker { tenant, term, .. } = self.worker;
        let object = gates.map_or(Ok(object.clone()), |gates| object.through_all(gates))?;
        let password = term.memory(tenant.space).ringers.password;
        let ring = Ring { password, id, after, refusal: gates.err().map(Reason::from) };
        Ok(tenant.peer()?.raw().enter(|| object.call(sealed(ALARM, &ring))))
    }

    /// Deletes a deleted object's alarms. A fallback is listed, since it stands for a post that failed.
    async fn cancel(&self) -> Result<Round> {
        let Worker { tenant, sender, keys, .. } = self.worker;
        let (alarms, mut batch) = (self.read(&mut None, u64::MAX).await?, Batch::new());
        for (id, alarm) in &alarms {
            alarm.delete(*keys, *id, &mut batch);
            if !id.is_counted() {
                failures::list(tenant, sender, &alarm.content.call, &deleted(), &mut batch);
            }
        }
        if alarms.is_empty() { Ok(Round::Idle) } else { self.worker.write(batch).await.map(|()| Round::More) }
    }
}
