//! Older code moves values and edits them in one change, which could pass for edits alone.

use std::collections::{BTreeMap, VecDeque};
use std::mem::{replace, swap, take};

use grano::{Result, Table};
use serde::{Deserialize, Serialize};

use crate::rollbacks::{OldRole, Role, kept, refused};
use crate::support::{Disk, Holder};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Old {
    text: String,
    number: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Page {
    text: String,
    number: u8,
    #[serde(default)]
    readers: u8,
}

fn page(text: &str, number: u8, readers: u8) -> Page {
    Page { text: text.into(), number, readers }
}

fn pages() -> Vec<Page> {
    vec![page("ann", 1, 10), page("bob", 2, 20)]
}

fn keyed<C: FromIterator<(u8, Page)>>(pages: impl IntoIterator<Item = Page>) -> C {
    (0..).zip(pages).collect()
}

type Map = BTreeMap<u8, Old>;
type Rows = Table<u8, Old>;

#[tokio::test]
async fn a_move_is_not_taken_for_an_edit() -> Result<()> {
    let changes: [fn(&mut Map); 5] = [
        // A swap that leaves nothing as it was.
        |it| {
            *it = (0..)
                .zip([("BOB", 3), ("ANN", 4)].map(|(text, number)| Old { text: text.into(), number }))
                .collect()
        },
        // One that leaves the numbers in their places.
        |it| {
            *it = (0..)
                .zip([("bob", 1), ("ann", 2)].map(|(text, number)| Old { text: text.into(), number }))
                .collect()
        },
        |it| _ = it.remove(&1).map(|draft| it.insert(0, Old { number: 9, ..draft })),
        |it| _ = it.remove(&1).map(|draft| it.insert(0, Old { number: 1, ..draft })),
        |it| {
            let last = replace(it.get_mut(&0).unwrap(), Old { text: "new".into(), number: 1 });
            it.insert(7, Old { number: 9, ..last });
        },
    ];
    for change in changes {
        refused(keyed::<BTreeMap<_, _>>(pages()), change, "readers").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_move_between_rows_is_not_taken_for_an_edit() -> Result<()> {
    let through_borrows = |it: &mut Rows| {
        let mut first = take(it.get_mut(&0).unwrap());
        swap(&mut first, it.get_mut(&1).unwrap());
        *it.get_mut(&0).unwrap() = first;
        (0..2).for_each(|key| it.get_mut(&key).unwrap().text += "!");
    };
    refused(keyed::<Table<_, _>>(pages()), through_borrows, "readers").await?;
    let alike =
        |it: &mut Rows| _ = it.remove(&0).and_then(|one| it.insert(1, one)).map(|two| it.insert(0, two));
    refused(keyed::<Table<_, _>>([page("", 1, 10), page("", 1, 20)]), alike, "readers").await?;

    let mut disk = Disk::new();
    disk.create(Holder { value: keyed::<Table<_, _>>(pages()) }).await?;
    disk.with(|it: &mut Rows| _ = it.insert(7, Old::default())).await?;
    let moved = disk.with(|it: &mut Rows| _ = it.remove(&7).map(|plain| it.insert(0, plain))).await;
    assert!(moved.unwrap_err().message().contains("readers"));
    Ok(())
}

#[tokio::test]
async fn a_variant_is_not_left_behind_by_what_holds_it() -> Result<()> {
    let swap_lists =
        |it: &mut BTreeMap<u8, Vec<OldRole>>| *it = [(0, it[&1].clone()), (1, it[&0].clone())].into();
    let lists = BTreeMap::from([(0u8, vec![Role::Owner, Role::Reader]), (1, vec![Role::Banned])]);
    refused(lists, swap_lists, "could lose").await?;
    let swap_and_count = |it: &mut BTreeMap<u8, (u8, OldRole)>| {
        *it = BTreeMap::from([(0, (12, it[&1].1.clone())), (1, (11, it[&0].1.clone()))]);
    };
    refused(BTreeMap::from([(0u8, (1u8, Role::Owner)), (1, (2, Role::Banned))]), swap_and_count, "could lose")
        .await
}

#[tokio::test]
async fn several_values_are_edited_at_once_if_something_tells_them_apart() -> Result<()> {
    let edited = [page("ann", 5, 10), page("bob", 6, 20)];
    let raise = |it: &mut Map| it.values_mut().for_each(|it| it.number += 4);
    assert_eq!(kept(keyed::<BTreeMap<_, _>>(pages()), raise).await?, keyed(edited.clone()));
    let edit_and_add = |it: &mut Map| {
        it.get_mut(&0).unwrap().number = 5;
        it.insert(2, Old::default());
    };
    let found = kept(keyed::<BTreeMap<_, _>>(pages()), edit_and_add).await?;
    assert_eq!(found, keyed([page("ann", 5, 10), page("bob", 2, 20), page("", 0, 0)]));

    // Rows need nothing but their keys, and may then trade values if they have more.
    let raise = |it: &mut Rows| (0..2).for_each(|key| it.get_mut(&key).unwrap().number += 4);
    let found = kept(keyed::<Table<_, _>>([page("", 1, 10), page("", 1, 20)]), raise).await?;
    assert_eq!(found, keyed([page("", 5, 10), page("", 5, 20)]));
    let trade = |it: &mut Rows| (0..2).for_each(|key| it.get_mut(&key).unwrap().number = 2 - key);
    assert_eq!(
        kept(keyed::<Table<_, _>>(pages()), trade).await?,
        keyed([page("ann", 2, 10), page("bob", 1, 20)])
    );

    // A mix-up would change nothing here.
    let shout = |it: &mut Map| it.values_mut().for_each(|it| it.text.make_ascii_uppercase());
    let found = kept(keyed::<BTreeMap<_, _>>([page("a", 1, 10), page("b", 1, 10)]), shout).await?;
    assert_eq!(found, keyed([page("A", 1, 10), page("B", 1, 10)]));
    Ok(())
}

#[tokio::test]
async fn a_new_item_does_not_pass_for_an_equal_one_that_has_left_the_queue() -> Result<()> {
    let advance = |it: &mut VecDeque<Old>| {
        it.pop_front();
        it.push_back(Old { text: "ann".into(), number: 1 });
    };
    refused(pages(), advance, "readers").await?;
    let three = || [pages(), vec![page("cat", 3, 30)]].concat();
    let advance = |it: &mut Vec<Old>| {
        it.remove(0);
        it.push(Old { text: "ann".into(), number: 1 });
    };
    refused(three(), advance, "readers").await?;
    let mut unsorted = three();
    unsorted.rotate_left(1);
    assert_eq!(kept(unsorted, |it: &mut Vec<Old>| it.sort_by_key(|it| it.number)).await?, three());
    Ok(())
}

#[tokio::test]
async fn a_struct_is_not_moved_over_a_borrowed_row() -> Result<()> {
    type Seat<P, R> = (Table<u8, (P, R)>, Vec<P>);
    let seat_the_next = |(seats, waiting): &mut Seat<Old, OldRole>| {
        *seats.get_mut(&0).unwrap() = (Old { number: 1, ..waiting.pop().unwrap() }, OldRole::Reader);
    };
    let seats = Table::from_iter([(0u8, (page("ann", 1, 10), Role::Owner))]);
    refused((seats, vec![page("bob", 2, 20)]), seat_the_next, "readers").await
}
