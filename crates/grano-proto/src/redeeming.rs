//! What every host asks of a hand-off, on any wire: the named recipient, in time, and once.

use grano_wire::Time;

use crate::rules::Rule;

/// Someone's request for a gift. Each wire has its own way to prove who is asking, and to date a gift.
#[derive(Clone, Copy, Debug)]
pub struct GiftRequest {
    pub is_by_recipient: bool,
    pub expiry: Time,
}

/// Why a host keeps a gift back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GiftRefusal {
    NotRecipient,
    Expired,
    Spent,
}

impl GiftRequest {
    /// Whether the gift would be given now, if it is unspent.
    pub fn check(self, now: Time) -> Result<(), GiftRefusal> {
        if !self.is_by_recipient && Rule::CheckRecipient.holds() {
            Err(GiftRefusal::NotRecipient)
        } else if now >= self.expiry && Rule::CheckExpiry.holds() {
            Err(GiftRefusal::Expired)
        } else {
            Ok(())
        }
    }

    /// Checks and spends in one step, so that a refused request spoils nothing. `spend` says whether this
    /// was the first time, and must remember that until the expiry, by the clock that gave `now`.
    pub fn redeem(self, now: Time, spend: impl FnOnce() -> bool) -> Result<(), GiftRefusal> {
        self.check(now)?;
        if !spend() && Rule::SpendOnce.holds() { Err(GiftRefusal::Spent) } else { Ok(()) }
    }
}
