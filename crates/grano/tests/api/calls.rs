//! Calls, sends, pipelining and the forms of the macro.

use std::time::Duration;

use grano::testing::Network;
use grano::{Any, ErrorKind, Node, Peer, Promise, Ref, Resolver, Trace, Value};

use crate::support::{Bot, Doc, Site, offer, pair, trio};

#[test]
fn handles_cross_threads() {
    fn shareable<T: Send + Sync + Clone + 'static>() {}
    fn movable<T: Send + Sync + Unpin + 'static>() {}
    shareable::<(Ref<Doc>, Ref<dyn Counter>, Promise<Doc>, Peer, Node, grano::Error)>();
    movable::<(grano::Reply<Ref<Doc>>, Promise<Doc>)>();
}

#[tokio::test]
async fn calls_and_sends_arrive_in_program_order() {
    let (alice, carol) = pair().await;
    let doc = carol.offer(Doc::default(), &alice).await;
    let lines: Vec<String> = (0..3000).map(|line| line.to_string()).collect();
    let mut replies = Vec::new();
    for (position, line) in lines.iter().enumerate() {
        match position % 3 {
            0 => doc.oneway().append(line).unwrap(),
            1 => drop(doc.append(line)),
            _ => replies.push((position + 1, doc.append(line))),
        }
    }
    for (count, reply) in replies.into_iter().rev() {
        assert_eq!(reply.await.unwrap(), count);
    }
    assert_eq!(doc.read().await.unwrap(), lines);
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_calls_needs_no_reply_in_between() {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = carol.host(Doc::default());
    let remote = grano::testing::give(&carol, &doc, &alice).await.unwrap();

    network.mute(&carol, &alice);
    let reply = remote.itself().itself().itself().append("pipelined");
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(doc.read().await.unwrap(), ["pipelined"]);

    network.heal();
    assert_eq!(reply.await.unwrap(), 1);
}

#[tokio::test]
async fn calls_pipelined_towards_a_third_node_keep_their_order() {
    let (alice, bob, carol) = trio().await;
    let bot = bob.offer(Bot::default(), &alice).await;
    bot.keep(carol.offer(Doc::default(), &alice).await).await.unwrap();

    let lines: Vec<String> = (0..200).map(|line| line.to_string()).collect();
    for promise in [bot.first(), bot.fork_first()].into_iter().rev() {
        lines[..100].iter().for_each(|line| promise.oneway().append(line).unwrap());
        let doc = promise.await.unwrap();
        lines[100..].iter().for_each(|line| doc.oneway().append(line).unwrap());
        assert_eq!(doc.read().await.unwrap(), lines);
        assert_eq!(Ref::host(&doc), Some(carol.peer.key()));
    }
}

#[tokio::test]
async fn a_promise_is_passed_like_a_reference() {
    let (alice, bob, carol) = trio().await;
    let (bot, doc) = (bob.offer(Bot::default(), &alice).await, carol.offer(Doc::default(), &alice).await);
    let draft = doc.fork();
    assert_eq!(bot.review(&draft).await.unwrap(), ["approved"]);
    assert_eq!(draft.read().await.unwrap(), ["approved"]);
    assert!(doc.read().await.unwrap().is_empty());
}

#[derive(Default, Trace)]
struct Desk {
    #[trace(skip)]
    orders: Vec<Resolver<Doc>>,
}

#[grano::object]
impl Desk {
    pub fn order(&mut self) -> Promise<Doc> {
        let (promise, resolver) = Promise::pending();
        self.orders.push(resolver);
        promise
    }

    pub fn fulfil_one_and_drop_the_rest(&mut self) {
        self.orders.remove(0).resolve(Ok(Ref::new(Doc::default())));
        self.orders.clear();
    }
}

#[tokio::test]
async fn a_method_answers_later_while_its_object_takes_other_calls() {
    let (alice, carol) = pair().await;
    let desk = carol.offer(Desk::default(), &alice).await;
    let (fulfilled, dropped) = (desk.order().append("early"), desk.order().append("early"));
    desk.fulfil_one_and_drop_the_rest().await.unwrap();
    assert_eq!(fulfilled.await.unwrap(), 1);
    assert!(dropped.await.is_err());
}

#[grano::object]
trait Counter {
    fn get(&self) -> u64;
    async fn add(&mut self, amount: u64) -> u64;
    fn split(&self) -> Ref<dyn Counter>;

    async fn doubled(&self) -> u64 {
        tokio::task::yield_now().await;
        2 * self.get()
    }
}

struct Plain(u64);

#[grano::object]
impl Counter for Plain {
    fn get(&self) -> u64 {
        self.0
    }

    async fn add(&mut self, amount: u64) -> u64 {
        tokio::time::sleep(Duration::from_millis(1)).await;
        self.0 += amount;
        self.0
    }

    fn split(&self) -> Ref<dyn Counter> {
        Ref::new(Plain(self.0 / 2))
    }
}

#[tokio::test]
async fn a_trait_hides_the_type_behind_it() {
    let (alice, carol) = pair().await;
    let counter: Ref<dyn Counter> = carol.offer(Plain(4), &alice).await;
    let work = alice.peer.spawn(async move {
        counter.add(6).await?;
        counter.split().doubled().await
    });
    assert_eq!(work.await.unwrap().unwrap(), 10);
}

#[derive(Trace)]
struct Slot<T>(T);

#[grano::object]
impl<T> Slot<T>
where
    T: grano::OwnedData + Trace + Send + Sync + 'static,
{
    pub fn swap(&mut self, value: T) -> T {
        std::mem::replace(&mut self.0, value)
    }

    pub fn r#type(&self) -> &str {
        "slot"
    }

    #[cfg(any())]
    pub fn absent(&self) -> NoSuchType {}
}

#[tokio::test]
async fn an_object_may_be_generic() {
    let (alice, carol) = pair().await;
    let slot = carol.offer(Slot(vec![1u32]), &alice).await;
    assert_eq!(slot.swap([2, 3]).await.unwrap(), [1]);
    assert_eq!(slot.swap(vec![]).await.unwrap(), [2, 3]);
    grano::testing::assert_same(slot.cast::<Any>().call("type", &[]).await.unwrap(), "slot");
}

#[tokio::test]
async fn an_object_describes_its_public_methods_and_takes_dynamic_calls() {
    let (alice, carol) = pair().await;
    let doc = carol.offer(Doc::default(), &alice).await.cast::<Any>();
    let description = Ref::describe(&doc).await.unwrap();
    assert_eq!(
        description.to_string(),
        "Doc\n  read() -> Vec<String>\n  append(line: String) -> usize\n  fork() -> Ref<Doc>\n  \
         itself() -> Ref<Doc>\n  is_here(other: Ref<Doc>) -> bool"
    );
    assert_eq!(description.doc, "A list of lines.");
    assert_eq!(description.methods[1].doc, "Adds a line, and counts them.");

    doc.oneway().call("append", &["one".into()]).unwrap();
    grano::testing::assert_same(
        doc.call_for_ref("fork", &[]).call("read", &[]).await.unwrap(),
        Value::List(vec!["one".into()]),
    );
    let fork = doc.call("fork", &[]).await.unwrap();
    grano::testing::assert_same(doc.call("is_here", &[fork]).await.unwrap(), Value::Bool(true));
    for private in ["count", "counted"] {
        assert_eq!(doc.call(private, &[]).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
}

struct Mirror;

#[grano::object]
impl Mirror {
    pub async fn peer(&self) -> [u8; 32] {
        tokio::time::sleep(Duration::from_millis(1)).await;
        Peer::current().unwrap().key().0
    }
}

#[tokio::test]
async fn methods_and_tasks_run_as_their_peer() {
    let site = Site::new().await;
    let other = site.node.transient_peer();
    assert_eq!(offer(&other, Mirror, &site.peer).await.peer().await.unwrap(), other.key().0);
    let made = other.spawn(async { Ref::new(Mirror) }).await.unwrap();
    assert_eq!(Ref::host(&made), Some(other.key()));
    assert_eq!(Peer::current(), None);
}
