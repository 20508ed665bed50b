//! The limit on nesting. Writer and reader count alike, so whatever is written can be read.

use super::Fault;

/// How deeply arrays and maps, and so structs and enums, may nest in one message.
pub const MAX_DEPTH: usize = 128;

/// `Some` and newtypes take no bytes, but they take stack, and a type can recur through them alone.
const WRAPPERS_PER_LEVEL: u32 = 4;

/// How much deeper a value may go.
#[derive(Clone, Copy)]
pub struct Nesting {
    levels: u32,
    wrappers: u32,
}

impl Nesting {
    pub const VALUE: Self = Self::up_to(MAX_DEPTH as u32);
    /// The array of arguments is one level.
    pub const ARGUMENT: Self = Self { levels: Self::VALUE.levels - 1, ..Self::VALUE };

    pub const fn up_to(levels: u32) -> Self {
        Self { levels, wrappers: levels.saturating_mul(WRAPPERS_PER_LEVEL) }
    }

    /// What is left inside an array or a map. An empty one is no level.
    #[inline]
    pub fn within(self, is_empty: bool) -> Result<Self, Fault> {
        Ok(Self { levels: self.levels.checked_sub(u32::from(!is_empty)).ok_or_else(too_deep)?, ..self })
    }

    /// What is left inside a `Some` or a newtype.
    #[inline]
    pub fn wrapped(self) -> Result<Self, Fault> {
        Ok(Self { wrappers: self.wrappers.checked_sub(1).ok_or_else(too_deep)?, ..self })
    }
}

#[cold]
fn too_deep() -> Fault {
    Fault::new(format_args!("the value is nested more than {MAX_DEPTH} deep"))
}
