//! A span for each method that serves a sampled trace.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, SystemTime};

use crossbeam_queue::ArrayQueue;
use grano_wire::{CallOptions, PublicKey, TraceContext};

use crate::call::Payload;
use crate::cap::Cap;
use crate::env::Env;
use crate::vat::{Tables, Vat};

/// So many wait to be taken. Any caller can ask for spans, so more are dropped.
const KEPT: usize = 4096;
const SAMPLED: u8 = 1;

/// One method's part in a trace.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Span {
    /// The whole trace.
    pub trace_id: [u8; 16],
    /// The messages that the method sends name this as their parent.
    pub id: [u8; 8],
    /// `None` if this node has begun the trace.
    pub parent: Option<[u8; 8]>,
    /// `Type.method`.
    pub method: String,
    /// The object's peer.
    pub peer: PublicKey,
    /// When its message reached the object's queue.
    pub arrived: SystemTime,
    /// How long that then waited.
    pub waited: Duration,
    /// When the method returned.
    pub ended: SystemTime,
    /// Whether it had ended with an error or a panic by then.
    pub has_failed: bool,
}

/// The spans that a node has recorded.
pub struct Spans {
    ended: ArrayQueue<Span>,
    env: Arc<dyn Env>,
    /// The nanoseconds between the traces that it begins, and the time of the next.
    gap: u64,
    next_trace: AtomicU64,
}

impl Spans {
    /// Those that have ended since the last call. If 4,096 wait, later ones are dropped.
    pub fn take(&self) -> Vec<Span> {
        std::iter::from_fn(|| self.ended.pop()).take(KEPT).collect()
    }

    fn random_id(&self) -> [u8; 8] {
        self.env.random().max(1).to_be_bytes()
    }
}

impl Vat {
    /// Records a span for each message of a sampled trace, from now on. Only the first call's `begin_every` counts.
    ///
    /// That often, it also begins a trace at a message that has none.
    pub fn record_spans(&self, begin_every: Option<Duration>) -> Arc<Spans> {
        let gap = begin_every.map_or(u64::MAX, |gap| gap.as_nanos().try_into().unwrap_or(u64::MAX));
        let next_trace = begin_every.map_or(u64::MAX, |_| 0).into();
        let new = || Arc::new(Spans { ended: ArrayQueue::new(KEPT), env: self.env.clone(), gap, next_trace });
        self.common.spans.get_or_init(new).clone()
    }
}

/// It ends with its turn.
pub(crate) struct OpenSpan {
    span: Span,
    pub(super) has_failed: AtomicBool,
    spans: Arc<Spans>,
}

impl Drop for OpenSpan {
    fn drop(&mut self) {
        let (ended, has_failed) = (self.spans.env.date(), self.has_failed.load(Relaxed));
        let _ = self.spans.ended.push(Span { ended, has_failed, ..self.span.clone() });
    }
}

impl Tables {
    /// For a message that has been cleared. The span takes the caller's place in its `options`.
    #[inline(always)]
    pub(crate) fn open_span(
        &self,
        (target, payload, arrived): (&Cap, &Payload, Duration),
        options: &mut Option<Box<CallOptions>>,
    ) -> Option<Box<OpenSpan>> {
        self.open_span_in(self.common.spans.get()?, (target, payload, arrived), options)
    }

    #[cold]
    fn open_span_in(
        &self,
        spans: &Arc<Spans>,
        (target, payload, arrived): (&Cap, &Payload, Duration),
        options: &mut Option<Box<CallOptions>>,
    ) -> Option<Box<OpenSpan>> {
        let (given, now) = (options.as_ref().and_then(|it| it.trace), self.last_seen.0);
        let due = spans.next_trace.load(Relaxed);
        given.map_or(now >= due, |trace| trace.flags & SAMPLED != 0).then_some(())?;
        let (object, peer) = target.hosted()?;
        let method = {
            let servant = object.servant.try_read()?;
            let servant = servant.as_ref()?;
            servant.namer()(servant.method(payload.split_call()?.0)?.index)?
        };
        let trace_id = match given {
            Some(trace) => trace.trace_id,
            None => {
                spans
                    .next_trace
                    .compare_exchange(due, now.saturating_add(spans.gap), Relaxed, Relaxed)
                    .ok()?;
                [spans.random_id(), spans.random_id()].as_flattened().try_into().ok()?
            }
        };
        let (id, flags) = (spans.random_id(), given.map_or(SAMPLED, |trace| trace.flags));
        options.get_or_insert_default().trace = Some(TraceContext { trace_id, parent_id: id, flags });
        let (date, waited, parent) =
            (spans.env.date(), self.awake.saturating_sub(arrived), given.map(|it| it.parent_id));
        let (arrived, peer) = (date.checked_sub(waited)?, peer.key());
        let span =
            Span { trace_id, id, parent, method, peer, arrived, waited, ended: date, has_failed: false };
        Some(Box::new(OpenSpan { span, has_failed: false.into(), spans: spans.clone() }))
    }
}
