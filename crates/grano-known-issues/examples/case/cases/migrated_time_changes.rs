//! A time that a migration makes up is the same after a restart, also if it is no Unix time.

use std::time::UNIX_EPOCH;

use grano::Fallible;
use serde::{Deserialize, Deserializer, Serialize};

use crate::stage::{check, pause};
use crate::versions::{create, with};

/// The program counts from the year 2020.
const LAUNCH: u64 = 1_577_836_800;

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Invite {
        pub accepted: bool,
    }

    #[grano::object]
    impl Invite {}
}

#[derive(Serialize, Deserialize)]
struct Invite {
    #[serde(deserialize_with = "time_or_flag")]
    accepted: Option<u64>,
}

fn time_or_flag<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Time(Option<u64>),
        Flag(bool),
    }
    Ok(match Stored::deserialize(from)? {
        Stored::Time(time) => time,
        Stored::Flag(flag) => UNIX_EPOCH.elapsed().ok().filter(|_| flag).map(|now| now.as_secs() - LAUNCH),
    })
}

#[grano::object]
impl Invite {
    pub fn accepted(&self) -> Option<u64> {
        self.accepted
    }
}

pub async fn run() -> Fallible<()> {
    create(old::Invite { accepted: true }).await?;
    let first = with::<Invite, _>(async |invite| invite.accepted().await).await??;
    pause(1100).await;
    let second = with::<Invite, _>(async |invite| invite.accepted().await).await??;
    check!(first == second, "a restart changed the time from {first:?} to {second:?}");
    Ok(())
}
