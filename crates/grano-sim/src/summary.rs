//! How much a run judged.

use crate::world::World;

/// How much a run judged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Messages delivered.
    pub deliveries: u64,
    /// Calls that failed.
    pub errors: u64,
    /// Objects freed.
    pub frees: u64,
    /// Equal for equal runs.
    pub fingerprint: u64,
}

impl std::ops::Add for Summary {
    type Output = Summary;
    fn add(self, other: Summary) -> Summary {
        Summary {
            deliveries: self.deliveries + other.deliveries,
            errors: self.errors + other.errors,
            frees: self.frees + other.frees,
            fingerprint: self.fingerprint ^ other.fingerprint,
        }
    }
}

impl World {
    pub(crate) fn summary(&self) -> Summary {
        let shadow = self.shared.shadow.lock();
        Summary {
            deliveries: shadow.messages.iter().filter(|message| message.delivered).count() as u64,
            errors: shadow.messages.iter().filter(|message| matches!(message.outcome, Some(Err(_)))).count()
                as u64,
            frees: shadow.objects.iter().filter(|object| object.freed).count() as u64,
            fingerprint: shadow.fingerprint,
        }
    }
}
