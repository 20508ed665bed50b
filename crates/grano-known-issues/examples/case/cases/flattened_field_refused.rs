//! A field that is dropped on purpose beside a flattened one does not get its argument refused.

use grano::Fallible;
use grano::testing::Network;
use serde::{Deserialize, Serialize};

use crate::stage::check;

#[derive(Serialize, Deserialize)]
struct Author {
    by: String,
}

#[derive(Serialize, Deserialize)]
struct Post {
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    id: Option<u64>,
    #[serde(flatten)]
    author: Author,
}

struct Board;

#[grano::object]
impl Board {
    pub fn post(&self, post: Post) -> String {
        post.author.by
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let carol = network.peer().await;
    let posted = carol.host(Board).post(Post { id: Some(7), author: Author { by: "ann".into() } }).await;
    check!(posted.is_ok(), "the post was refused: {posted:?}");
    Ok(())
}
