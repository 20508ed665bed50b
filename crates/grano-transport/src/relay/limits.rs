//! What one ticket lets its guests use.

use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::Duration;

use grano_vat::{Error, ErrorKind, Time};

/// A relay's quotas for one ticket. All but the first are for each guest.
///
/// As text they are `default`, or some of the fields, as in `guests=10,paths=64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Limits {
    /// Nodes that are attached at once. The default is 1,000.
    pub guests: NonZeroU32,
    /// What is forwarded each way. The default is 10 MB.
    pub bytes_per_second: NonZeroU32,
    /// Addresses that a guest exchanges datagrams with. The default is 1,024.
    pub paths: NonZeroU32,
    /// Addresses that a guest has the relay dial. The default is 50, and ten seconds' worth may come at once.
    pub dials_per_second: NonZeroU32,
}

impl Default for Limits {
    fn default() -> Self {
        let [guests, bytes_per_second, paths, dials_per_second] =
            [1000, 10_000_000, 1024, 50].map(|limit| NonZeroU32::new(limit).expect("none is zero"));
        Self { guests, bytes_per_second, paths, dials_per_second }
    }
}

impl FromStr for Limits {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mut limits = Self::default();
        for part in text.split(',').filter(|_| text != "default") {
            limits.set(part).ok_or_else(|| {
                let why = format_args!(
                    "{part:?} is not a relay's quota: write `default`, or some of guests=N,bytes_per_second=N,\
                     paths=N,dials_per_second=N, with each N from 1 to {}",
                    u32::MAX
                );
                Error::new(ErrorKind::Invalid, why)
            })?;
        }
        Ok(limits)
    }
}

impl Limits {
    fn set(&mut self, setting: &str) -> Option<()> {
        let (name, number) = setting.split_once('=')?;
        let limit = match name {
            "guests" => &mut self.guests,
            "bytes_per_second" => &mut self.bytes_per_second,
            "paths" => &mut self.paths,
            "dials_per_second" => &mut self.dials_per_second,
            _ => return None,
        };
        number.parse().ok().map(|number| *limit = number)
    }
}

/// A token bucket whose rate is given with each use. It holds when all that was taken would have been, at that rate.
#[derive(Default)]
pub struct Bucket(Time);

impl Bucket {
    /// Refuses to get more than `most` ahead of the rate. Returns how far ahead it then is.
    pub fn take(
        &mut self,
        now: Time,
        amount: usize,
        per_second: NonZeroU32,
        most: Duration,
    ) -> Option<Duration> {
        let until = self.0.max(now) + time_for(amount, per_second);
        (until <= now + most).then(|| {
            self.0 = until;
            until - now
        })
    }
}

pub fn time_for(amount: usize, per_second: NonZeroU32) -> Duration {
    Duration::from_secs(amount as u64) / per_second.get()
}
