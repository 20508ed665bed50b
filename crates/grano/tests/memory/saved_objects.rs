//! What a saved object takes beside its state.

use futures_util::future::try_join_all;
use grano::Node;

use crate::heap::{self, TURN};
use crate::support::case;

#[derive(grano::Data)]
struct Empty;

#[grano::object]
impl Empty {}

#[test]
fn an_empty_saved_object_takes_less_than_3_kb() {
    let _turn = TURN.lock();
    case(async {
        let node = Node::builder().temporary().saved::<Empty>().start().await?;
        let carol = node.peer("carol").await?;
        let keys = Vec::from_iter((0..20_000).map(|key| key.to_string()));
        let (before, mut held) = (heap::used(), Vec::new());
        for some in keys.chunks(500) {
            held.extend(try_join_all(some.iter().map(|key| carol.create(key, Empty))).await?);
        }
        let each = (heap::used() - before) / held.len() as isize;
        assert!(each < 3000, "each takes {each} bytes");
        node.close().await;
        Ok(())
    });
}

mod first {
    #[derive(grano::Data)]
    pub struct Sheet(pub grano::Table<u8, String>);

    #[grano::object]
    impl Sheet {}
}

mod second {
    /// A cell takes far more in memory than in the ledger.
    #[derive(grano::Data)]
    #[data(version = 2, from = super::first::Sheet)]
    pub struct Sheet {
        cells: grano::Table<u8, String>,
        cache: grano::Unsaved<Vec<u8>>,
    }

    impl From<super::first::Sheet> for Sheet {
        fn from(old: super::first::Sheet) -> Self {
            Self { cells: old.0, cache: grano::Unsaved(vec![0; 1 << 20]) }
        }
    }

    #[grano::object]
    impl Sheet {}
}

#[test]
fn a_migration_holds_few_objects_at_a_time() {
    let _turn = TURN.lock();
    case(async {
        let folder = tempfile::tempdir()?;
        let node = Node::builder().data_dir(folder.path()).saved::<first::Sheet>().start().await?;
        let carol = node.peer("carol").await?;
        let create = async |key: u32| {
            carol.create(&key.to_string(), first::Sheet([(1, "a".into())].into_iter().collect())).await
        };
        try_join_all((0..1000).map(create)).await?;
        node.close().await;

        let node = Node::builder().data_dir(folder.path()).saved::<second::Sheet>().start().await?;
        let migrating = async {
            node.peer("carol").await?.load::<second::Sheet>("0").await?;
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            Ok(())
        };
        let ((), growth) = heap::growth(migrating).await?;
        assert!(growth < 100, "the heap grew by {growth} MiB");
        node.close().await;
        Ok(())
    });
}
