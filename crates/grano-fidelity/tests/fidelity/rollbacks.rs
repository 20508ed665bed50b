//! Older code meets what a newer program has saved. It keeps that, or refuses the object and changes nothing.

use grano::{Bytes, Data, Ref, Rest, Result, SavedFile, Stream, Table};
use serde_json::Value as Json;

use crate::references::Listener;
use crate::support::{Disk, assert_says, run, runs};

#[derive(Debug, Data)]
pub struct Nameless {}

#[derive(Debug, Data)]
pub struct Open {
    rest: Rest,
}

#[derive(Debug, Data)]
pub struct Named {
    #[serde(default)]
    name: String,
}

runs!(nameless, Team { first: Nameless, second: Nameless, rows: Table<u8, Nameless> });
runs!(open, Team { first: Open, second: Open, rows: Table<u8, Open> });
runs!(named, Team { first: Named, second: Named, rows: Table<u8, Named> });

fn team([first, second, row]: [&str; 3]) -> named::Team {
    let named = |name: &str| Named { name: name.into() };
    named::Team { first: named(first), second: named(second), rows: Table::from_iter([(1, named(row))]) }
}

fn names(team: &mut named::Team) -> [String; 3] {
    [&team.first, &team.second, &team.rows[&1]].map(|it| it.name.clone())
}

#[tokio::test]
async fn values_that_older_code_reads_as_equal_are_swapped_with_their_fields_or_not_at_all() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(team(["alice", "bob", "cy"])).await?;
    let swap = |it: &mut nameless::Team| std::mem::swap(&mut it.first, &mut it.second);
    assert_says(disk.with(swap).await.unwrap_err(), "unknown field `name`");
    assert_eq!(disk.node().load_check().failures.len(), 1);
    assert_eq!(disk.with(names).await?, ["alice", "bob", "cy"]);

    disk.with(|it: &mut open::Team| std::mem::swap(&mut it.first, &mut it.second)).await?;
    disk.with(|it: &mut open::Team| std::mem::swap(&mut it.second, it.rows.get_mut(&1).unwrap())).await?;
    assert_eq!(disk.with(names).await?, ["bob", "cy", "alice"]);
    Ok(())
}

#[tokio::test]
async fn older_code_loads_an_object_that_has_used_nothing_new() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(team(["", "", ""])).await?;
    assert_eq!(disk.with(|it: &mut nameless::Team| it.rows.len()).await?, 1);
    disk.with(|it: &mut named::Team| it.rows.get_mut(&1).unwrap().name = "cy".into()).await?;
    assert_says(disk.with(|_: &mut nameless::Team| ()).await.unwrap_err(), "in a row: unknown field `name`");
    Ok(())
}

runs!(titled, Doc { title: String });
runs!(counted, Doc { title: String, comments: u64 });
runs!(dynamic, Doc { title: String, comments: Option<grano::Value> });
runs!(commented, Doc {
    title: String,
    #[serde(default)]
    comments: Table<u64, String>,
    owner: Option<String>,
    listener: grano::UntilRestart<Option<Ref<Listener>>>,
});
runs!(with_properties, #[derive(PartialEq, serde::Serialize, serde::Deserialize)] #[data(serde)] Doc {
    title: String,
    #[serde(flatten)]
    properties: std::collections::BTreeMap<String, Json>,
});

async fn commented() -> Result<Disk> {
    let mut disk = Disk::new();
    disk.create(titled::Doc { title: "Plan".into() }).await?;
    let edit = |it: &mut commented::Doc| {
        (it.owner, *it.listener) = (Some("ann".into()), Some(Ref::new(Listener(1))));
        it.comments.insert(1, "Ship it.".into());
    };
    disk.with(edit).await.map(|()| disk)
}

async fn assert_is_whole(disk: &mut Disk, title: &str) -> Result<()> {
    let look = |it: &mut commented::Doc| {
        assert!(Ref::failure(it.listener.as_ref().unwrap()).is_some());
        format!("{} {:?} {:?}", it.title, it.owner, it.comments)
    };
    assert_eq!(disk.with(look).await?, format!(r#"{title} Some("ann") {{1: "Ship it."}}"#));
    Ok(())
}

#[tokio::test]
async fn an_objects_own_struct_carries_newer_fields_and_tables() -> Result<()> {
    let mut disk = commented().await?;
    disk.with(|it: &mut titled::Doc| it.title = "Wall".into()).await?;
    let panics = |it: &mut titled::Doc| {
        it.title.clear();
        panic!("on purpose")
    };
    disk.with::<_, ()>(panics).await.unwrap_err();
    disk.with(|it: &mut titled::Doc| *it = titled::Doc { title: it.title.replace("Wall", "Roof") }).await?;
    // Rows that nothing names are swept away after 5 s.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    assert_is_whole(&mut disk, "Roof").await
}

#[tokio::test]
async fn a_table_is_read_as_nothing_else() -> Result<()> {
    let mut disk = commented().await?;
    assert_says(disk.refusal::<counted::Doc>().await, "`Doc.comments` is not what version 1 has stored");
    assert_says(disk.refusal::<dynamic::Doc>().await, "`Doc.comments` is not what version 1 has stored");
    assert_says(disk.refusal::<with_properties::Doc>().await, "`Doc` is not what version 1 has stored");
    assert_is_whole(&mut disk, "Plan").await
}

#[derive(Debug, Data)]
pub enum OldState {
    Open,
    #[serde(other)]
    Other,
}

#[derive(Debug, Data)]
pub enum State {
    Open,
    Other,
    Locked,
}

#[derive(Debug, Default, Data)]
pub struct Log {
    #[serde(default)]
    lines: Table<u8, u8>,
    rest: Rest,
}

runs!(old_door, Door { state: OldState, log: Open });
runs!(new_door, Door { state: State, log: Log });

#[tokio::test]
async fn a_newer_variant_is_refused_while_it_is_in_use_and_a_deeper_table_is_kept() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(new_door::Door { state: State::Locked, log: Log::default() }).await?;
    assert_says(disk.with(|_: &mut old_door::Door| ()).await.unwrap_err(), "unknown variant `Locked`");
    disk.with(|it: &mut new_door::Door| (it.state = State::Open, it.log.lines.insert(1, 1))).await?;
    disk.with(|_: &mut old_door::Door| ()).await?;
    assert_eq!(disk.with(|it: &mut new_door::Door| it.log.lines.remove(&1)).await?, Some(1));
    disk.with(|_: &mut old_door::Door| ()).await
}

runs!(allow, Gate { allow: Option<bool> });
runs!(allowed, Gate { #[serde(alias = "allow")] allowed: Option<bool> });
runs!(allowed_2, #[data(version = 2, since = 1)] Gate { #[serde(alias = "allow")] allowed: Option<bool> });

#[tokio::test]
async fn no_rollback_can_store_a_renamed_field_under_both_names() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(allow::Gate { allow: Some(true) }).await?;
    assert_says(disk.refusal::<allowed::Gate>().await, "add `#[data(version = 2, since = 1)]`");
    assert_eq!(disk.with(|it: &mut allowed_2::Gate| it.allowed).await?, Some(true));
    assert_says(disk.refusal::<allow::Gate>().await, "it is stored at version 2, and this program's is 1");
    Ok(())
}

mod user {
    use super::*;

    #[derive(Data)]
    pub struct Team {
        first: Open,
        second: Open,
        rows: Table<u8, Open>,
    }

    #[grano::object]
    impl Team {
        pub fn first(&self) -> &Open {
            &self.first
        }

        pub fn set_second(&mut self, second: Open) {
            self.second = second;
        }
    }
}

#[tokio::test]
async fn a_caller_can_neither_read_nor_plant_what_a_rest_holds() -> Result<()> {
    let mut disk = Disk::new();
    disk.create(team(["alice", "", ""])).await?;
    let team = disk.restart::<user::Team>().await?;
    assert_eq!(team.first().await?.rest, Rest::default());
    let planted = grano::Value::Map(vec![("name".into(), "eve".into())]);
    team.cast::<grano::Any>().call("set_second", &[planted]).await?;
    assert_eq!(disk.with(names).await?, ["alice", "", ""]);
    Ok(())
}

#[derive(Debug, Data)]
#[serde(untagged)]
pub enum OldCell {
    Number(f64),
    List(Vec<u8>),
}

#[derive(Debug, Data)]
#[serde(untagged)]
pub enum Cell {
    Number(f64),
    List(Vec<u8>),
    Count(i64),
    Blob(Bytes),
}

runs!(old_sheet, Sheet { cell: OldCell });
runs!(new_sheet, Sheet { cell: Cell });

#[tokio::test]
async fn a_newer_untagged_variant_is_not_taken_for_one_that_is_like_it() -> Result<()> {
    for cell in [Cell::Count(3), Cell::Blob("a".into())] {
        let (mut disk, shown) = (Disk::new(), format!("{cell:?}"));
        disk.create(new_sheet::Sheet { cell }).await?;
        assert_says(disk.with(|_: &mut old_sheet::Sheet| ()).await.unwrap_err(), "one of the variants");
        assert_says(disk.show::<new_sheet::Sheet>().await?, &shown);
    }
    Ok(())
}

runs!(plain, Draft { earlier: Table<u8, Draft>, rest: Rest });
runs!(coloured, Draft { earlier: Table<u8, Draft>, colour: Option<String>, #[serde(default)] notes: Table<u8, u8> });

/// A red draft, which was blue before. Each has a note with that number, if any.
async fn draft(red: Option<u8>, blue: Option<u8>) -> Result<Disk> {
    let draft = |colour: &str, note: Option<u8>, earlier| coloured::Draft {
        earlier,
        colour: Some(colour.into()),
        notes: note.map(|note| (note, note)).into_iter().collect(),
    };
    let mut disk = Disk::new();
    disk.create(draft("red", red, Table::from_iter([(1, draft("blue", blue, Table::new()))]))).await?;
    Ok(disk)
}

fn undo(draft: &mut plain::Draft) {
    *draft = draft.earlier.remove(&1).unwrap();
}

#[tokio::test]
async fn the_rest_of_an_objects_own_struct_moves_with_it() -> Result<()> {
    let mut disk = draft(None, None).await?;
    let swap =
        |it: &mut plain::Draft| std::mem::swap(&mut it.rest, &mut it.earlier.get_mut(&1).unwrap().rest);
    disk.with(swap).await?;
    let colours = |it: &mut coloured::Draft| format!("{:?} {:?}", it.colour, it.earlier[&1].colour);
    assert_eq!(disk.with(colours).await?, r#"Some("blue") Some("red")"#);
    disk.with(undo).await?;
    assert_says(disk.show::<coloured::Draft>().await?, r#"earlier: {}, colour: Some("red"), notes: {}"#);
    Ok(())
}

#[tokio::test]
async fn a_newer_table_that_older_code_has_moved_out_of_a_row_loads() -> Result<()> {
    let mut disk = draft(None, Some(8)).await?;
    disk.with(undo).await?;
    disk.with(|it: &mut coloured::Draft| it.notes.insert(9, 9)).await?;
    assert_says(disk.show::<coloured::Draft>().await?, r#"colour: Some("blue"), notes: {8: 8, 9: 9}"#);
    Ok(())
}

#[tokio::test]
async fn a_newer_table_moves_and_is_cloned_and_dropped_with_its_rest() -> Result<()> {
    for (blue, notes) in [(None, "{}"), (Some(8), "{8: 8}")] {
        let mut disk = draft(Some(7), blue).await?;
        let saved = disk.show::<coloured::Draft>().await?;
        assert_says(&saved, r#"colour: Some("red"), notes: {7: 7}"#);
        disk.with(|_: &mut plain::Draft| ()).await?;
        assert_eq!(disk.show::<coloured::Draft>().await?, saved);

        let check_point = |it: &mut plain::Draft| {
            it.earlier.insert(2, plain::Draft { earlier: Table::new(), rest: it.rest.clone() });
        };
        disk.with(check_point).await?;
        let both = |it: &mut coloured::Draft| format!("{:?} {:?}", it.notes, it.earlier[&2].notes);
        assert_eq!(disk.with(both).await?, "{7: 7} {7: 7}");
        disk.with(undo).await?;
        assert_says(
            disk.show::<coloured::Draft>().await?,
            &format!(r#"colour: Some("blue"), notes: {notes}"#),
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_newer_table_outlasts_the_object_whose_rest_had_it() -> Result<()> {
    let mut disk = Disk::new();
    let notes = (0..200).map(|note| (note, note)).collect();
    let draft = coloured::Draft { earlier: Table::new(), colour: None, notes };
    disk.start::<coloured::Draft>().await?.create("in", draft).await?;

    let carol = disk.start::<plain::Draft>().await?;
    let rest = run(&carol, "in", |it: &mut plain::Draft| std::mem::take(&mut it.rest)).await?;
    carol.delete::<plain::Draft>("in").await?;
    carol.create("it", plain::Draft { earlier: Table::new(), rest }).await?;

    disk.with(|it: &mut coloured::Draft| it.notes.remove(&7)).await?;
    assert_eq!(disk.with(|it: &mut coloured::Draft| (it.notes.len(), it.notes[&199])).await?, (199, 199));
    Ok(())
}

#[derive(Debug, Data)]
pub struct Scanned {
    scan: Option<SavedFile>,
}

runs!(unscanned, Tray { rows: Table<u8, Open> });
runs!(scanned, Tray { rows: Table<u8, Scanned> });

#[tokio::test]
async fn a_rest_keeps_its_file_while_no_object_holds_it() -> Result<()> {
    let mut disk = Disk::new();
    let carol = disk.start::<scanned::Tray>().await?;
    let writing = async { SavedFile::write(Stream::iter([Bytes::from("receipt")])).await };
    let scan = Some(carol.spawn(writing).await.unwrap()?);
    carol.create("in", scanned::Tray { rows: Table::from_iter([(1, Scanned { scan })]) }).await?;

    let carol = disk.start::<unscanned::Tray>().await?;
    let rows = run(&carol, "in", |it: &mut unscanned::Tray| std::mem::take(&mut it.rows)).await?;
    carol.create("it", unscanned::Tray { rows }).await?;

    let mut bytes = disk.with(|it: &mut scanned::Tray| it.rows[&1].scan.as_ref().unwrap().read()).await?;
    assert_eq!(bytes.next().await?, Some("receipt".into()));
    Ok(())
}
