//! A reader who resumes misses no item without an error.
//!
//! She has read two lines when the log is replaced by one with three others.

use grano::testing::Network;
use grano::{Fallible, Log, Node, Stream};

use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Chat {
    lines: Log<u32>,
}

#[grano::object]
impl Chat {
    pub fn go_on(&mut self) {
        if !is_control() {
            self.lines = Log::new();
        }
        for line in [30, 40, 50] {
            self.lines.push(line);
        }
    }

    pub fn follow(&self, after: u64) -> Stream<(u64, u32)> {
        self.lines.follow(after)
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Chat>()).await?;
    let chat = node.peer("carol").await?.create("team", Chat { lines: Log::from_iter([10, 20]) }).await?;
    let followed = chat.clone();
    let mut lines = Stream::resuming(0, move |after| followed.follow(after));
    assert_eq!((lines.next().await?, lines.next().await?), (Some((1, 10)), Some((2, 20))));
    chat.go_on().await?;
    check!(matches!(lines.next().await, Ok(Some((_, 30))) | Err(_)), "she missed items, with no error");
    Ok(())
}
