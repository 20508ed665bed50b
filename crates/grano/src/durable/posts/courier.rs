//! Delivers one object's letters on one saved reference, until it has a verdict on each.
//!
//! An error is no verdict, since an earlier copy may have run or may still be on its way. So a letter that cannot be
//! delivered is *withdrawn*: its receiver says whether it has run, and if not, uses its number up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Result};
use tokio::time::{Instant, timeout_at};

use super::drafts::Past;
use super::failures::{self, Closure, Tries, is_final};
use super::gaps::{self, Finding, Report};
use super::office::{News, Round, Worker, page};
use super::opening::{LETTER, sealed};
use super::receipts::{Envelope, Fate, LetterId, Verdict, verdict_in};
use super::restored::Echo;
use super::rows::{self, Behalf, Letter, Run};
use super::spared;
use crate::durable::grants::{Parents, SavedAccess, ended_as_revoked};
use crate::durable::leadership::term::PAGE;
use crate::durable::saved_refs::Handle;
use crate::durable::state::SavedId;
use crate::tickets::requests::WITHDRAW;

/// Letters that have run are deleted at multiples of this, so that all of a ledger's couriers share one sync.
const TIDY_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Courier<'a> {
    worker: &'a Worker,
    to: SavedId,
    handle: Arc<Handle>,
    /// The positions that have a verdict, and are not yet deleted.
    done: Range<u64>,
    /// Theirs.
    run: Run,
    /// It has sent no letter from this position on.
    unsent: u64,
    /// It or an earlier term may have sent those before this position, before this round.
    sent_before: u64,
    tries: Tries,
    closure: Closure,
}

/// Letters of one run and one access, in order and with no gap, and their positions.
type Letters = [(u64, Letter)];

/// What became of a letter.
type Outcome = Result<()>;

/// What a restore of its receiver could lose of a letter.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Possible,
    None,
    /// Its saved reference or its receiver has ended.
    NoneFromHereOn,
}

impl<'a> Courier<'a> {
    pub fn new(worker: &'a Worker, to: SavedId) -> Self {
        let handle = Arc::new(Handle::new(&worker.term, worker.tenant.space, to));
        Self {
            worker,
            to,
            handle,
            done: 0..0,
            run: Run::default(),
            unsent: 0,
            sent_before: 0,
            tries: Tries::default(),
            closure: Closure::default(),
        }
    }

    pub async fn round(&mut self) -> Result<Round> {
        let letters = self.read().await?;
        if letters.is_empty() {
            return self.rest().await;
        }
        // A new run lets the receiver forget earlier ones, so no restart may send those again.
        if letters[0].1.run != self.run && !self.done.is_empty() {
            self.delete(self.done.clone(), Batch::new()).await?;
        }
        self.run = letters[0].1.run;
        let outcomes = self.deliver(&letters).await?;
        self.settle(letters, outcomes).await.map(|()| Round::More)
    }

    async fn read(&self) -> Result<Vec<(u64, Letter)>> {
        let after = self.done.end.checked_sub(1).map(u64::to_be_bytes);
        let rows = self.worker.scan(self.worker.keys.letters(&self.to), after.as_ref().map(|it| &it[..]));
        let read =
            |(key, row): (Vec<u8>, Vec<u8>)| Ok((rows::leading_number(&key)?, Letter::from_bytes(&row)?));
        let reading = move || page(rows).map(|row| row.and_then(read)).collect();
        let mut letters: Vec<(u64, Letter)> = self.worker.tenant.services().blocking(reading).await?;
        // A salvage can leave gaps among the positions.
        let round = letters
            .chunk_by(|(at, one), (after, next)| {
                at + 1 == *after && (one.run, &one.under) == (next.run, &next.under)
            })
            .next();
        letters.truncate(round.map_or(0, Letters::len));
        Ok(letters)
    }

    async fn rest(&mut self) -> Result<Round> {
        if self.done.is_empty() {
            return Ok(Round::Idle);
        }
        let began = self.worker.term.began;
        let periods = (Instant::now() - began).div_duration_f64(TIDY_EVERY) as u32 + 1;
        if timeout_at(began + TIDY_EVERY * periods, self.worker.bell.rung.notified()).await.is_err() {
            self.delete(self.done.clone(), Batch::new()).await?;
        }
        Ok(Round::More)
    }

    /// The outcomes of the first of these, and of as many more as it can get.
    async fn deliver(&mut self, letters: &Letters) -> Result<Vec<Outcome>> {
        let access = self.access(letters).await?;
        let reference = match self.receiver(&access, &letters[0].1.under).await {
            // Its sender has been deleted meanwhile.
            Err(error) if is_final(&error) && self.access(letters).await? != access => return Ok(Vec::new()),
            Err(error) if is_final(&error) => return self.withdraw(letters, &error).await,
            Err(error) if self.closure.has_lasted(&error) && self.holds_up_others(letters).await? => {
                return self.withdraw(letters, &error).await;
            }
            reference => reference?,
        };
        self.sent_before = self.unsent.max(self.worker.bell.first_of_this_term());
        self.unsent = self.unsent.max(letters[0].0 + letters.len() as u64);
        let withdrawn = Error::not_delivered("it was withdrawn before a restart");
        let (outcomes, error) = self.send(&reference, letters, true, &withdrawn).await?;
        if !outcomes.is_empty() {
            self.tries = Tries::default();
        }
        let Some(error) = error else { return Ok(outcomes) };
        match self.tries.give_up_at(&error) {
            _ if !outcomes.is_empty() => Ok(outcomes),
            Some(why) if is_final(&why) && self.access(letters).await? != access => Ok(outcomes),
            Some(why) if error.kind() == ErrorKind::Failed => self.withdraw(&letters[..1], &why).await,
            Some(why) => self.withdraw(letters, &why).await,
            None => Err(error),
        }
    }

    async fn holds_up_others(&self, letters: &Letters) -> Result<bool> {
        let next = self.worker.keys.letter(&self.to, letters[0].0 + letters.len() as u64);
        let term = self.worker.term.clone();
        self.worker.tenant.services().blocking(move || Ok(term.read::<Letter>(&next)?.is_some())).await
    }

    async fn access(&self, letters: &Letters) -> Result<Parents> {
        let Worker { tenant, term, sender, .. } = self.worker;
        spared::remainder(tenant, term, sender, &letters[0].1.under.parents).await
    }

    /// The live reference, which sends only while that access stands.
    async fn receiver(&self, parents: &Parents, under: &SavedAccess) -> Result<Cap> {
        let Worker { tenant, term, .. } = self.worker;
        let reference = self.handle.get().settled().await?;
        let access = SavedAccess { parents: parents.clone(), ..under.clone() };
        let gates = tenant.gates_as_saved(term, &access).await.map_err(ended_as_revoked)?;
        let reference = reference.guarded_for_good(tenant.peer()?.raw(), gates);
        reference.failure().map_or(Ok(reference), Err)
    }

    async fn withdraw(&mut self, letters: &Letters, why: &Error) -> Result<Vec<Outcome>> {
        let withdrawer = self.worker.tenant.peer()?.ask_host(&self.handle.ticket()?, WITHDRAW);
        let (outcomes, error) = match withdrawer.settled().await {
            Ok(withdrawer) => self.send(&withdrawer, letters, false, why).await?,
            Err(error) => (Vec::new(), Some(error)),
        };
        let outcomes = match error.filter(|_| outcomes.is_empty()) {
            None => outcomes,
            Some(error) if is_final(&error) => {
                self.give_up_from(&letters[0].1).await?;
                let never_sent = self.unsent.max(self.worker.bell.first_of_this_term());
                let outcome = |position| if position < never_sent { forgotten() } else { why.clone() };
                letters.iter().map(|(position, _)| Err(outcome(*position))).collect()
            }
            Some(error) => return Err(error),
        };
        self.tries = Tries::default();
        Ok(outcomes)
    }

    async fn give_up_from(&self, letter: &Letter) -> Result<()> {
        let Worker { tenant, term, keys, .. } = self.worker;
        gaps::give_up_after(tenant, term, &keys.gap(&self.to, &letter.stream), letter.earlier()).await
    }

    /// Lists the `missing` letters before this one, and notes what a later gap must leave out.
    async fn account_for(
        &self,
        letter: &Letter,
        effect: Effect,
        missing: u64,
        has_given_up: bool,
    ) -> Result<()> {
        let Worker { tenant, term, sender, keys, .. } = self.worker;
        let key = || keys.gap(&self.to, &letter.stream);
        if missing > 0 {
            let lost = letter.number.saturating_sub(missing)..letter.number;
            gaps::list(tenant, term, sender, &key(), Report::Gap(lost), Finding::Exact).await?;
        }
        // A restore can bring back what had ended, and need not leave a gap.
        if has_given_up && effect != Effect::NoneFromHereOn {
            gaps::resume_at(tenant, term, &key(), letter.number).await?;
        }
        match effect {
            Effect::Possible => Ok(()),
            Effect::None => gaps::note_withdrawn(tenant, term, &key(), letter.number).await,
            Effect::NoneFromHereOn => self.give_up_from(letter).await,
        }
    }

    /// Returns the outcomes up to the first error, and that error.
    async fn send(
        &self,
        receiver: &Cap,
        letters: &Letters,
        has_calls: bool,
        if_withdrawn: &Error,
    ) -> Result<(Vec<Outcome>, Option<Error>)> {
        let (peer, ticket) = (self.worker.tenant.peer()?, self.handle.ticket()?);
        let send = |(position, letter): &(u64, Letter)| {
            let Letter { stream, run, number, stamp, follows, ref source, .. } = *letter;
            let envelope = Envelope {
                secret: ticket.secret().0,
                stream,
                run,
                first: letters[0].1.number,
                number,
                stamp,
                follows,
                call: has_calls.then(|| letter.content.call.clone()),
                lineage: source.lineage().map(|it| it.shown_to(ticket.host())),
                may_be_repeat: *position < self.sent_before,
                behalf: source.behalf(),
            };
            let call = || receiver.call(sealed(LETTER, &envelope));
            match envelope.behalf {
                Behalf::Own => peer.raw().enter(call),
                _ => peer.raw().enter_for_share(call),
            }
        };
        let (mut outcomes, mut checked, mut has_gone_back) = (Vec::new(), None, false);
        let gap = self.worker.keys.gap(&self.to, &letters[0].1.stream);
        let mut has_given_up = gaps::read(&self.worker.term, &gap)?.given_up.is_some();
        for reply in Vec::from_iter(letters.iter().map(send)) {
            let early = || Error::overloaded("an earlier post has yet to arrive");
            let (Verdict { fate, missing }, latest) = match reply.await.and_then(verdict_in) {
                Ok(Some(verdict)) => verdict,
                other => return Ok((outcomes, Some(other.err().unwrap_or_else(early)))),
            };
            if checked.replace(latest) != Some(latest) {
                has_gone_back = !self.holds(letters, latest).await?;
            }
            let letter = &letters[outcomes.len()].1;
            // Later ones may arrive, unless the saved reference has ended.
            let has_ended = is_final(if_withdrawn) && letter.under.is_outright();
            let (outcome, effect) = match fate {
                _ if has_gone_back => (Err(forgotten()), Effect::Possible),
                Fate::Ran => (Ok(()), Effect::Possible),
                Fate::Failed(why) => (Err(Error::failed(why)), Effect::Possible),
                Fate::Forgotten => (Err(forgotten()), Effect::Possible),
                Fate::Repeated => (Err(repeated()), Effect::None),
                Fate::Invalid(why) => (Err(Error::new(ErrorKind::Invalid, why)), Effect::None),
                Fate::Withdrawn if !has_ended => (Err(if_withdrawn.clone()), Effect::None),
                Fate::Withdrawn | Fate::Unreceived => (Err(if_withdrawn.clone()), Effect::NoneFromHereOn),
            };
            self.account_for(letter, effect, missing, has_given_up).await?;
            has_given_up |= effect == Effect::NoneFromHereOn;
            outcomes.push(outcome);
        }
        Ok((outcomes, None))
    }

    /// Whether `id` is one of these letters, or waits behind them. Letters are deleted in order, so only a sender
    /// that has gone back lacks one that is later than those.
    async fn holds(&self, letters: &Letters, id: LetterId) -> Result<bool> {
        let (start, first) = &letters[0];
        let Some(ahead) = id.number.checked_sub(first.number) else { return Ok(false) };
        if letters.binary_search_by_key(&id.stamp, |(_, letter)| letter.stamp).is_ok() {
            return Ok(true);
        }
        let (term, key) =
            (self.worker.term.clone(), self.worker.keys.letter(&self.to, start.saturating_add(ahead)));
        let letter = self.worker.tenant.services().blocking(move || term.read::<Letter>(&key)).await?;
        Ok(letter.is_some_and(|it| (it.run, it.stamp) == (first.run, id.stamp)))
    }

    /// Anything but a plain success is saved before the next round, which lets the receiver forget it.
    async fn settle(&mut self, letters: Vec<(u64, Letter)>, outcomes: Vec<Outcome>) -> Result<()> {
        let Worker { tenant, term, sender, .. } = self.worker;
        let first = letters[0].0;
        let done = if self.done.is_empty() { first } else { self.done.start }..first + outcomes.len() as u64;
        let (mut batch, mut fallbacks) = (Batch::new(), Vec::new());
        for ((_, letter), outcome) in letters.into_iter().zip(outcomes) {
            if let Err(why) = outcome {
                let echo = Echo::since(term, tenant.space, letter.stamp.time())?;
                let past = Past { echo, lineage: letter.source.lineage() };
                fallbacks.extend(failures::note(
                    (tenant, term),
                    sender,
                    letter.content,
                    past,
                    &why,
                    &mut batch,
                ));
            }
        }
        if batch.is_empty() && done.end - done.start < PAGE as u64 {
            self.done = done;
            return Ok(());
        }
        self.delete(done, batch).await?;
        for id in fallbacks {
            term.posts.tell(tenant, News::Due(sender.clone(), id));
        }
        Ok(())
    }

    async fn delete(&mut self, done: Range<u64>, mut batch: Batch) -> Result<()> {
        done.clone().for_each(|position| batch.delete(&self.worker.keys.letter(&self.to, position)));
        self.worker.write(batch).await?;
        self.done = done.end..done.end;
        Ok(())
    }
}

fn forgotten() -> Error {
    Error::new(ErrorKind::OutcomeUnknown, "its receiver no longer knows whether it ran")
}

fn repeated() -> Error {
    let why =
        "its keyed call has run before a restore too, and its receiver has had a post from that run instead";
    Error::new(ErrorKind::OutcomeUnknown, why)
}
