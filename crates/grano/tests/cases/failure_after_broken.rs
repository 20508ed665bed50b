//! Once `broken()` has completed, `Ref::failure` gives the reason.

use crate::support::{case, site, start};
use grano::{ErrorKind, Node, Ref};

struct Doc;

#[grano::object]
impl Doc {}

#[test]
fn a_reference_that_was_reported_revoked_has_a_failure() {
    case(async {
        let node = start(Node::builder().temporary()).await?;
        let (carol, (_node, alice)) = (node.peer("carol").await?, site().await?);
        let own = carol.host(Doc);
        let grant = carol.mint_for(&own, "doc").outright().await?;
        let doc = alice.open::<Doc>(grant.ticket()).await?;

        carol.revoke(grant.id()).await?;
        assert_eq!(doc.broken().await.kind(), ErrorKind::Revoked);
        assert_eq!(Ref::failure(&doc).map(|error| error.kind()), Some(ErrorKind::Revoked));
        Ok(())
    });
}
