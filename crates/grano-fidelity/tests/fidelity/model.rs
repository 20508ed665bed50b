//! Older code moves values about at random. What newer code had saved in them must come back as a model has it.

use grano::{Data, Rest, Result, Table};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Disk, run, runs};

#[derive(Clone, Debug, Default, Data)]
pub struct OldItem {
    size: u8,
    rest: Rest,
}

#[derive(Clone, Debug, Default, PartialEq, Data)]
pub struct NewItem {
    size: u8,
    #[serde(default)]
    colour: u8,
    note: Option<String>,
}

runs!(older, Board { list: Vec<OldItem>, rows: Table<u8, OldItem>, spare: Table<u8, OldItem> });
runs!(newer, #[derive(Clone, PartialEq)] Board {
    list: Vec<NewItem>,
    rows: Table<u8, NewItem>,
    spare: Table<u8, NewItem>,
    #[serde(default)]
    invoices: Table<u8, u8>,
});

/// Makes the same changes to a board of either version.
macro_rules! change {
    ($board:expr, $steps:expr) => {
        for (step, key, other) in $steps {
            match step {
                0 => $board.list.extend($board.rows.remove(&key)),
                1 => $board.list.pop().into_iter().for_each(|item| _ = $board.rows.insert(key, item)),
                2 => $board
                    .rows
                    .get(&key)
                    .cloned()
                    .into_iter()
                    .for_each(|it| _ = $board.spare.insert(other, it)),
                3 => $board.rows.get_mut(&key).into_iter().for_each(|item| item.size = other),
                4 => _ = $board.rows.insert(key, Default::default()),
                5 => $board.list.reverse(),
                6 => std::mem::swap(&mut $board.rows, &mut $board.spare),
                7 => $board.spare = $board.rows.clone(),
                _ => $board.rows.retain(|row, _| *row != key),
            }
        }
    };
}

fn board(random: &mut StdRng) -> newer::Board {
    let mut item = || {
        let note = random.random::<bool>().then(|| random.random::<u8>().to_string());
        NewItem { size: random.random_range(0..2), colour: random.random_range(0..3), note }
    };
    let [rows, spare] = [(); 2].map(|()| (0..4).map(|key| (key, item())).collect());
    newer::Board { list: vec![item(), item()], rows, spare, invoices: Table::from_iter([(1, 2)]) }
}

#[tokio::test]
async fn newer_fields_go_wherever_older_code_puts_their_values() -> Result<()> {
    let (mut disk, random) = (Disk::new(), &mut StdRng::seed_from_u64(0));
    let mut models = Vec::from_iter((0..40).map(|key| (key.to_string(), board(random))));
    let carol = disk.start::<newer::Board>().await?;
    for (key, model) in &models {
        carol.create(key, model.clone()).await?;
    }
    for _ in 0..3 {
        let carol = disk.start::<older::Board>().await?;
        for _ in 0..4 {
            for (key, model) in &mut models {
                let steps = [(); 3].map(|()| {
                    (random.random_range(0..9), random.random_range(0..5), random.random_range(0..5))
                });
                run(&carol, key, move |board: &mut older::Board| change!(board, steps)).await?;
                change!(model, steps);
            }
        }
        let carol = disk.start::<newer::Board>().await?;
        for (key, model) in &models {
            assert_eq!(
                run(&carol, key, |board: &mut newer::Board| board.clone()).await?,
                *model,
                "board {key}"
            );
        }
    }
    Ok(())
}
