//! Going through a peer's records, as a listing or its removal does, holds few of them at once.

use grano::{Bytes, Node};

use crate::heap::{self, TURN};
use crate::support::case;

#[derive(grano::Data)]
struct Blob(Bytes);

#[grano::object]
impl Blob {}

#[test]
fn a_listing_does_not_hold_every_object_at_once() {
    let _turn = TURN.lock();
    case(async {
        let node = Node::builder().temporary().saved::<Blob>().start().await?;
        let carol = node.peer("carol").await?;
        for key in 0..100 {
            carol.create(&key.to_string(), Blob(vec![7; 2 << 20].into())).await?;
        }
        let (names, mib) = heap::growth(carol.saved_objects()).await?;
        assert_eq!(names.len(), 100);
        assert!(mib < 100, "the heap grew by {mib} MiB");
        node.close().await;
        Ok(())
    });
}
