//! An outgoing message's options, in two words.

use grano_wire::{Behalf, CallOptions, Deadline, ForShare, GuardId, TraceContext};

/// [`CallOptions`], with the large ones out of line. Few messages have any, and every message is moved several times.
#[derive(Clone, Default)]
pub struct Options {
    pub share: ForShare,
    /// The endpoint fills this in, unless it names a party.
    pub behalf: Behalf,
    rare: Option<Box<Rare>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Rare {
    deadline: Option<Deadline>,
    trace: Option<TraceContext>,
    guard: Option<GuardId>,
}

impl Options {
    #[inline(always)]
    pub fn plain(share: ForShare) -> Options {
        Options { share, ..Options::default() }
    }

    #[inline(always)]
    pub fn in_full(&self) -> CallOptions {
        let Rare { deadline, trace, guard } = self.rare.as_deref().copied().unwrap_or_default();
        CallOptions { deadline, trace, share: self.share, behalf: self.behalf, guard }
    }
}

impl From<CallOptions> for Options {
    #[inline]
    fn from(CallOptions { deadline, trace, share, behalf, guard }: CallOptions) -> Options {
        let rare = Some(Rare { deadline, trace, guard }).filter(|rare| *rare != Rare::default());
        Options { share, behalf, rare: rare.map(Box::new) }
    }
}
