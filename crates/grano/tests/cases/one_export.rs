//! One object held by one peer is one export, however often it was sent.

use crate::support::{case, offer, site, site_with};
use grano::{Node, Quotas, Ref};

struct Doc;

#[grano::object]
impl Doc {
    pub fn ping(&self) {}
}

#[derive(grano::Trace)]
struct Shelf(Ref<Doc>);

#[grano::object]
impl Shelf {
    pub fn doc(&self) -> Ref<Doc> {
        self.0.clone()
    }
}

// A user fetches the same object 1,001 times from a host with a quota of 100 exports, and keeps each handle.
// Every fetch works, and so does the last handle once the others are dropped.
#[test]
fn one_object_counts_once() {
    case(async {
        let quotas = Quotas { exports: 100, exports_per_session: 100, ..Quotas::default() };
        let ((_a, alice), (_c, carol)) = (site().await?, site_with(Node::builder().quotas(quotas)).await?);
        let shelf = offer(&carol, Shelf(carol.host(Doc)), &alice).await?;

        let mut handles = Vec::new();
        for fetch in 1..=1001 {
            let handle = shelf.doc().await;
            handles
                .push(handle.unwrap_or_else(|error| panic!("fetch {fetch} of one object failed: {error:?}")));
        }
        handles.drain(..1000);
        handles[0].ping().await
    });
}
