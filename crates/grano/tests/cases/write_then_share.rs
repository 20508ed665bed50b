//! Whoever is given a reference sees what the giver wrote to that object before.

use crate::support::{case, offer, secs};
use grano::testing::Network;
use grano::{Ref, Reply};

struct Doc(String);

#[grano::object]
impl Doc {
    pub fn read(&self) -> &str {
        &self.0
    }

    pub fn write(&mut self, text: String) {
        self.0 = text;
    }
}

#[derive(grano::Trace)]
struct Shelf(Ref<Doc>);

#[grano::object]
impl Shelf {
    pub fn doc(&self) -> Ref<Doc> {
        self.0.clone()
    }
}

struct Reader;

#[grano::object]
impl Reader {
    pub fn read(&self, doc: Ref<Doc>) -> Reply<String> {
        Reply::later(doc.read())
    }
}

// Alice fetches one document twice, writes through the first handle, and gives Bob the second, equal one.
// Bob reads what she wrote, even though her link to the host is a second late.
#[test]
fn equal_handles_share_one_order() {
    case(async {
        let network = Network::new();
        let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
        let shelf = offer(&carol, Shelf(carol.host(Doc("old".into()))), &alice).await?;
        let reader = offer(&bob, Reader, &alice).await?;
        let (first, second) = (shelf.doc().await?, shelf.doc().await?);
        assert_eq!(Ref::identity(&first).await?, Ref::identity(&second).await?);

        network.mute(&alice, &carol);
        first.oneway().write("new")?;
        let seen = reader.read(&second);
        tokio::time::sleep(secs(1)).await;
        network.heal();
        assert_eq!(seen.await?, "new", "what Bob read");
        Ok(())
    });
}
