//! A replicated, ordered key-value ledger that survives old and empty disks.
//!
//! Every node is the *home* of one group and may be a *keeper* in the groups of others. A group
//! has one member or three. One member at a time serves it, through a [`Leadership`].
//!
//! ```
//! use grano_ledger::{BULK, Batch, Config, Ledger, Member, MemberId};
//! # use std::sync::Arc;
//! # struct Network;
//! # impl grano_ledger::Transport for Network {
//! #     fn call(&self, _: &Member, _: Vec<u8>) -> grano_ledger::BoxFuture<'static, Result<Vec<u8>, String>> {
//! #         Box::pin(async { Err("this node has no keepers".into()) })
//! #     }
//! # }
//! # #[tokio::main] async fn main() -> grano_ledger::Result<()> {
//! let me = Member { id: MemberId([1; 32]), hints: vec![] };
//! let ledger = Ledger::open(None, Config::new(me), Arc::new(Network))?;
//! let leadership = ledger.next_leadership().await.expect("the ledger is running");
//!
//! let mut batch = Batch::new();
//! batch.put(b"grant/1", b"plan");
//! leadership.write(batch).await?;
//! assert_eq!(leadership.get(b"grant/1")?.as_deref(), Some(&b"plan"[..]));
//! # Ok(()) }
//! ```

mod backup;
mod batch;
mod codec;
mod config;
mod driver;
mod error;
mod folder;
mod group;
mod history;
mod host;
mod keys;
mod leadership;
mod ledger;
mod node;
mod own_folder;
mod raft;
mod rule;
mod salvage;
mod seal;
#[cfg(test)]
mod sim;
mod slate;
mod status;
mod store;
mod tasks;
mod time;
mod wire;

pub use backup::{Backup, BackupFile, Purpose, owner_of, restore};
pub use batch::{BULK, Batch, MAX_BATCH, MAX_KEY, has_bulk};
pub use config::{BoxFuture, Config, Member, MemberId, Transport};
pub use driver::TestBed;
pub use error::{Error, Result};
pub use folder::{FORMAT_VERSION, Folder, Lock};
pub use leadership::{Commit, Leadership, Lease, Notice};
pub use ledger::{CaughtUp, Ledger};
pub use own_folder::own_folder_in;
pub use salvage::{LOST, lost_range};
pub use seal::Provenance;
pub use status::{GroupStatus, Keeping, Phase};
pub use time::Clock;
pub use wire::MAX_MESSAGE;
