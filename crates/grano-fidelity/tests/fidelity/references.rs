//! References in a saved `HashMap`, which every load numbers in another order.

use std::collections::HashMap;

use grano::{Data, Ref, Result, Table, This};

use crate::support::Disk;

pub struct Listener(pub u8);

#[grano::object]
impl Listener {
    pub fn number(&self) -> u8 {
        self.0
    }
}

#[derive(Default, Data)]
struct Room {
    listeners: grano::UntilRestart<HashMap<u8, Ref<Listener>>>,
    rows: grano::UntilRestart<Table<u8, Ref<Listener>>>,
}

#[grano::object]
impl Room {
    pub fn fill(&mut self) {
        self.listeners.extend((0..20).map(|number| (number, Ref::new(Listener(number)))));
        (0..20).for_each(|number| _ = self.rows.insert(number, Ref::new(Listener(number))));
    }

    pub fn touch(&mut self) {}

    pub fn clear_and_panic(&mut self) {
        *self = Self::default();
        panic!("on purpose");
    }

    /// The state's bytes stay the same.
    pub fn replace_and_panic(&mut self) {
        *self.listeners.get_mut(&1).unwrap() = Ref::new(Listener(99));
        panic!("on purpose");
    }

    pub async fn count_in_place(this: &This<Self>) -> Result<usize> {
        let all =
            |room: &Self| Vec::from_iter(room.listeners.0.clone().into_iter().chain(room.rows.0.clone()));
        let mut in_place = 0;
        for (key, listener) in this.read(all).await? {
            in_place += usize::from(listener.number().await == Ok(key));
        }
        Ok(in_place)
    }
}

#[tokio::test]
async fn a_rollback_leaves_each_reference_in_its_place() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(Room::default()).await?.fill().await?;
    let room = disk.restart::<Room>().await?;
    assert_eq!(room.count_in_place().await?, 0);
    for _ in 0..2 {
        room.fill().await?;
        room.clear_and_panic().await.unwrap_err();
        room.touch().await?;
        room.clear_and_panic().await.unwrap_err();
        room.replace_and_panic().await.unwrap_err();
        assert_eq!(room.count_in_place().await?, 40);
    }
    Ok(())
}
