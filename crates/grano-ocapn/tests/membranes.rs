//! A grant is a membrane for foreign peers too.

mod support;

use grano::testing::give;
use grano::{Any, Ref, Result, Trace};
use grano_ocapn::Value;
use support::{Bot, Doc, Party};

#[derive(Default, Trace)]
struct Folder {
    docs: Vec<Ref<Doc>>,
    watchers: Vec<Ref<Bot>>,
}

#[grano::object]
impl Folder {
    pub fn get(&self, index: usize) -> Ref<Doc> {
        self.docs[index].clone()
    }

    pub fn give_away(&self, index: usize) -> Ref<Doc> {
        Ref::outright(&self.docs[index])
    }

    pub fn watch(&mut self, watcher: Ref<Bot>) {
        self.watchers.push(watcher);
    }

    pub async fn announce(&self, index: usize) -> Result<()> {
        self.watchers[0].keep(&self.docs[index]).await
    }
}

async fn is_revoked(doc: &Ref<Doc>) -> bool {
    doc.read().await.inspect_err(|error| assert!(error.message().contains("revoked"), "{error}")).is_err()
}

#[tokio::test]
async fn revoking_ends_all_that_a_foreign_peer_got_through_a_ticket() {
    // The folder's tenant may be the one that speaks OCapN, or its neighbour.
    for tenant in ["gateway", "tenant"] {
        let (bob, carol, dave, erin) =
            tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
        let host = carol.node.peer(tenant).await.unwrap();
        let native = give(&dave.peer, &dave.peer.host(Doc::default()), &host).await.unwrap();
        let foreign = carol.ocapn.open(&dave.ocapn.publish(&dave.peer.host(Doc::default()))).await.unwrap();
        let own =
            host.host(Folder { docs: vec![host.host(Doc::default()), native, foreign], watchers: vec![] });
        let grant = host.mint_for(&own, "folder").await.unwrap();

        let folder = bob.ocapn.open::<Folder>(&carol.ocapn.sturdy_ref(grant.ticket()));
        let (listener, erins) = (bob.peer.host(Bot::default()), erin.peer.host(Bot::default()));
        let bot = bob.ocapn.open::<Bot>(&erin.ocapn.publish(&erins));
        folder.watch(&listener).await.unwrap();
        let (mut shared, mut given) = (Vec::new(), Vec::new());
        for index in 0..3 {
            shared.extend([folder.get(index).await.unwrap(), folder.get(index).fork().await.unwrap()]);
            bot.keep(folder.get(index).await.unwrap()).await.unwrap();
            own.announce(index).await.unwrap();
            shared.extend([erins.take().await.unwrap().unwrap(), listener.take().await.unwrap().unwrap()]);
            given.push(folder.give_away(index).await.unwrap());
        }
        for doc in &shared {
            assert!(!is_revoked(doc).await);
        }

        host.revoke(grant.id()).await.unwrap();
        for doc in &shared {
            assert!(is_revoked(doc).await);
        }
        for doc in &given {
            assert!(!is_revoked(doc).await);
        }
        assert!(own.announce(0).await.is_err() && listener.take().await.unwrap().is_none());
    }
}

#[tokio::test]
async fn references_inside_promised_data_do_not_escape() {
    let (bob, carol) = (Party::start().await, Party::start().await);
    let (promise, resolver) = carol.ocapn.promise();
    let source = carol.ocapn.function(move |_| Ok(Value::List(vec![promise.clone().into()])));
    let (lent, revoker) = source.revocable().unwrap();
    let source = bob.ocapn.open::<Any>(&carol.ocapn.publish(&lent));
    let Value::List(list) = grano_ocapn::call(&source, vec![]).await.unwrap() else { panic!("not a list") };
    let Value::Ref(promise) = &list[0] else { panic!("not a promise") };
    let data = Value::List(vec![carol.peer.host(Doc::default()).cast::<Any>().into()]);
    grano_ocapn::send(&resolver, vec![Value::symbol("fulfill"), data]).unwrap();
    let Value::List(data) = bob.ocapn.settle(promise).await.unwrap() else { panic!("not a list") };
    let Value::Ref(doc) = &data[0] else { panic!("not a reference") };
    assert!(!is_revoked(&doc.clone().cast()).await);
    revoker.revoke().await;
    assert!(is_revoked(&doc.clone().cast()).await);
}
