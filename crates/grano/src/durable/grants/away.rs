//! Revoking at a home whose ledger a keeper is serving.

use std::future::pending;
use std::time::Duration;

use grano_vat::{ErrorKind, Result};

use crate::data;
use crate::durable::leadership::group::Tenant;
use crate::durable::{task_error, within};
use crate::tickets::GrantId;
use crate::tickets::requests::revoke_call;

const ASK_AGAIN: Duration = Duration::from_millis(100);

impl Tenant {
    /// Returns once a keeper has answered, which is never if none serves. `is_unsure` is set while one may have
    /// revoked the grant without saying so.
    pub(super) async fn revoke_at_keeper(&self, id: GrantId, is_unsure: &mut bool) -> Result<bool> {
        let services = self.services();
        loop {
            if let Some(keeper) = self.group.stand_in()
                && let Some(node) = services.core.peer(&services.key)
            {
                let (host, was_unsure) = (self.key, std::mem::replace(is_unsure, true));
                // In a task, so that it is the node's own call and no method's.
                let asking = async move { node.root_of(&keeper, host).call(revoke_call(id)).await };
                match services.runtime.spawn(asking).await.map_err(task_error)? {
                    Ok(found) => {
                        *is_unsure = was_unsure;
                        return data::decode(found);
                    }
                    Err(error) if error.kind() == ErrorKind::NotDelivered => *is_unsure = was_unsure,
                    Err(error) if error.is_broken() => {}
                    Err(error) => return Err(error),
                }
            }
            within(&services.runtime, ASK_AGAIN, pending::<()>()).await;
        }
    }
}
