//! A saved object with no state takes no more than 2 kB of memory.

use futures_util::future::try_join_all;
use grano::{Fallible, Node};

use crate::stage::{check, home_with};

const OBJECTS: usize = 100_000;

#[derive(grano::Data)]
struct Empty;

#[grano::object]
impl Empty {}

fn resident_bytes() -> Fallible<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1);
    Ok(kibibytes.ok_or("no RssAnon")?.parse::<usize>()? << 10)
}

pub async fn run() -> Fallible<()> {
    let (_c, carol) = home_with(Node::builder().saved::<Empty>()).await?;
    let keys: Vec<_> = (0..OBJECTS).map(|key| key.to_string()).collect();
    let (before, mut held) = (resident_bytes()?, Vec::new());
    for some in keys.chunks(1000) {
        held.extend(try_join_all(some.iter().map(|key| carol.create(key, Empty))).await?);
    }
    let each = (resident_bytes()? - before) / OBJECTS;
    check!(each <= 2000, "each empty object takes {each} bytes");
    Ok(())
}
