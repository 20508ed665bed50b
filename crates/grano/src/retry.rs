//! Trying again after a break: a call that has a key, and a stream whose items have positions.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::waiting_home::is_from_waiting_home;
use crate::{Error, ErrorKind, OwnedData, Position, Result, Stream};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Far less than a host keeps a key for.
const GIVE_UP_AFTER: Duration = Duration::from_secs(86_400);

/// The errors since the last success.
struct Setbacks {
    pause: Duration,
    has_failed: bool,
}

impl Setbacks {
    fn none() -> Self {
        Self { pause: FIRST_PAUSE, has_failed: false }
    }

    /// Pauses and returns true, if another attempt may fare better.
    async fn outlast(&mut self, error: &Error) -> bool {
        use ErrorKind::*;
        let is_passing = error.is_lost_forward() || is_from_waiting_home(error);
        let had_failed = std::mem::replace(&mut self.has_failed, error.kind() == Failed && !is_passing);
        match error.kind() {
            NotDelivered | OutcomeUnknown | Overloaded | TimedOut | Cancelled | Interrupted => {}
            Failed if is_passing => {}
            // It may be an undone save. The method's own error will come again.
            Failed if !had_failed => {}
            _ => return false,
        }
        sleep(self.pause.mul_f64(rand::random_range(0.5..1.0))).await;
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        true
    }
}

/// Repeats a call through breaks, timeouts and overload, for up to a day, until it has its method's answer.
///
/// The method must be harmless to repeat, or have a [`#[once]`](macro@crate::object) parameter, for which each attempt
/// gives the same key. Each attempt should get its reference anew: `grano::retry(|| me.open::<Wallet>(&ticket).pay(&key, 30))`.
///
/// # Errors
///
/// An error that says that the method [did not run](Error::did_not_run) holds for every attempt. So a revocation
/// that follows a lost answer is `OutcomeUnknown`.
pub async fn retry<R, F: Future<Output = Result<R>>>(mut attempt: impl FnMut() -> F) -> Result<R> {
    let (mut setbacks, mut may_have_run, end) = (Setbacks::none(), false, Instant::now() + GIVE_UP_AFTER);
    loop {
        let error = match attempt().await {
            Ok(result) => return Ok(result),
            Err(error) => error,
        };
        if Instant::now() < end && setbacks.outlast(&error).await {
            may_have_run |= !error.did_not_run();
        } else if may_have_run && error.did_not_run() {
            let why = format_args!("an earlier attempt may have run, and the last did not: {error}");
            return Err(Error::new(ErrorKind::OutcomeUnknown, why));
        } else {
            return Err(error);
        }
    }
}

impl<T: OwnedData + Send + 'static> Stream<(Position, T)> {
    /// Follows a saved `Log` through restarts and takeovers, with no gap and no repeat.
    ///
    /// `follow` is given the position of the last item seen, at first `after`, and is called again after each break:
    /// `Stream::resuming(0, move |after| me.open::<Chat>(&ticket).follow(after))`. A revocation or a failure ends it.
    pub fn resuming<F>(after: impl Into<Position>, follow: impl FnMut(Position) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Self>> + Send,
    {
        Self::new(futures_util::stream::try_unfold(
            (follow, after.into(), None),
            async |(mut follow, after, mut items)| {
                let mut setbacks = Setbacks::none();
                loop {
                    let attempt = async {
                        let mut items: Self = match items.take() {
                            Some(items) => items,
                            None => follow(after).await?,
                        };
                        Result::<_>::Ok(items.next().await?.map(|item| (item, items)))
                    };
                    let error = match attempt.await {
                        Ok(None) => return Ok(None),
                        Ok(Some(((position, item), items))) => {
                            return Ok(Some(((position, item), (follow, position, Some(items)))));
                        }
                        Err(error) => error,
                    };
                    if !setbacks.outlast(&error).await {
                        return Err(error);
                    }
                }
            },
        ))
    }
}
