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
