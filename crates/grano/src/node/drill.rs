//! Keeping a node that only tries out a backup away from the real ones.

use grano_ledger::Purpose;
use grano_runtime::DialPolicy;
use grano_vat::{Error, ErrorKind, Result};

use super::NodeBuilder;

impl NodeBuilder {
    /// A drill has the real node's key and its waiting posts. Members and relays could reach it without being dialled.
    pub(super) fn isolate_if_drill(&mut self) -> Result<()> {
        let settings = &self.durable;
        let Some(folder) = settings.data_dir() else { return Ok(()) };
        if Purpose::of(folder).map_err(Error::failed)? == Purpose::Live {
            return Ok(());
        }
        let has_members = !(settings.keepers.is_empty() && settings.keeps_for.is_empty());
        let has_fleet = settings.expects_fleet || settings.fleet.everyone().next().is_some();
        if has_members || has_fleet || !self.relaying.tickets.is_empty() {
            let why = format!(
                "{folder:?} was restored for a drill, so its node may have no `keepers`, `keeps_for`, `fleet` or \
                 `relays`. To make this the real node, empty the folder and restore with `--live`"
            );
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        tracing::warn!("the data folder was restored for a drill, so this node dials nobody");
        self.net.dial_policy = DialPolicy::Nobody;
        Ok(())
    }
}
