//! References in a saved `HashMap`, which every copy numbers in another order.

use std::collections::{BTreeMap, HashMap};

use grano::{Ref, Result};
use serde::{Deserialize, Serialize};

use crate::rollbacks::{OldRole, Role};
use crate::support::Disk;

pub struct Listener(u8);

#[grano::object]
impl Listener {
    pub fn number(&self) -> u8 {
        self.0
    }
}

macro_rules! version {
    ($name:ident, $role:ty) => {
        mod $name {
            use super::*;

            #[derive(Default, Serialize, Deserialize, grano::Trace)]
            pub struct Room {
                pub listeners: HashMap<u8, Ref<Listener>>,
                pub limits: BTreeMap<$role, u8>,
            }

            #[grano::object]
            impl Room {
                pub fn fill(&mut self) {
                    self.listeners.extend((0..20).map(|number| (number, Ref::new(Listener(number)))));
                }

                pub fn fail_halfway(&mut self) {
                    self.listeners.clear();
                    panic!("on purpose");
                }

                pub async fn count_in_place(this: &grano::This<Self>) -> Result<usize> {
                    let mut in_place = 0;
                    for (key, listener) in &this.read(|room| room.listeners.clone()).await? {
                        in_place += usize::from(listener.number().await == Ok(*key));
                    }
                    Ok(in_place)
                }
            }
        }
    };
}

version!(old, OldRole);
version!(new, Role);

#[tokio::test]
async fn a_hash_map_of_references_is_saved() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(new::Room::default()).await?.fill().await?;
    disk.restart::<new::Room>().await?.fill().await
}

#[tokio::test]
async fn a_rollback_leaves_each_reference_in_its_place() -> Result<()> {
    // Older code cannot write a record with an unknown variant in a key, whose numbers then stay as they are stored.
    for role in [Role::Reader, Role::Owner] {
        let mut disk = Disk::new();
        disk.create(new::Room { limits: [(role, 1)].into(), ..Default::default() }).await?.fill().await?;
        let room = disk.restart::<old::Room>().await?;
        for _ in 0..2 {
            room.fill().await?;
            room.fail_halfway().await.unwrap_err();
            room.fail_halfway().await.unwrap_err();
            assert_eq!(room.count_in_place().await?, 20);
        }
    }
    Ok(())
}
