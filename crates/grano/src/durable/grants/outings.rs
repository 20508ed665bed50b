//! The past of a saved reference: the membranes that it had gone out through. Without it, the folder that handed it out
//! would take it back for a stranger's, which ends with whoever had brought it.

use std::sync::Arc;

use grano_vat::turn::Caller;
use grano_vat::wire::{Note, ObjectId};
use grano_vat::{Cap, Error, ErrorKind, Outing, PublicKey, Result, Through};
use serde::{Deserialize, Serialize};

use super::SavedAccess;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;

/// Each is rebuilt at every open. A folder knows only the latest, and the next once that is undone.
const MOST_OUTINGS: usize = 4;

/// An [`Outing`], as a record holds it.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct SavedOuting {
    before: SavedAccess,
    /// Its node and its peer.
    giver: (PublicKey, PublicKey),
    /// The membrane with its account in place of each login, the object that handed the reference out, and its guard there.
    through: Option<(SavedAccess, Option<ObjectId>, SavedAccess)>,
    note: Option<Note>,
}

impl Tenant {
    /// The latest of a reference's, as far back as they can be saved.
    pub(super) fn save_outings(&self, term: &LeaderTerm, reference: &Cap) -> Vec<SavedOuting> {
        // What a restoring gives back must keep its logins.
        let save = |Outing { before, giver, through, note }| -> Result<_> {
            let through = through.map(|Through { gates, by, guard }| -> Result<_> {
                Ok((self.access_as_vouched(term, &gates)?, by, self.access_with_logins(term, &guard)?))
            });
            let (before, giver) = (self.access_with_logins(term, &before)?, (giver.node, giver.peer));
            Ok(SavedOuting { before, giver, through: through.transpose()?, note })
        };
        reference.outings().take(MOST_OUTINGS).map_while(|it| save(it).ok()).collect()
    }

    /// The latest of those whose gates have not ended. A saved reference outlasts its logins.
    pub(super) async fn outings_as_saved(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        saved: &[SavedOuting],
    ) -> Result<Vec<Outing>> {
        let gates_of = |access| self.gates_as_saved(term, access);
        let mut outings = Vec::new();
        for SavedOuting { before, giver: (node, peer), through, note } in saved {
            let outing = async {
                let through = match through {
                    Some((gates, by, guard)) => Some(Through {
                        gates: gates_of(gates).await?,
                        by: *by,
                        guard: gates_of(guard).await?,
                    }),
                    None => None,
                };
                let giver = Caller { node: *node, peer: *peer };
                Ok(Outing { before: gates_of(before).await?, giver, through, note: note.clone() })
            };
            match outing.await {
                Ok(outing) => outings.push(outing),
                Err(error) if matches!(Error::kind(&error), ErrorKind::Refused | ErrorKind::Revoked) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(outings)
    }
}
