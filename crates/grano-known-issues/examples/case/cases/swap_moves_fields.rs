//! Older code that swaps two values and edits both leaves a newer version's fields with their owners, or is refused.

use grano::{Fallible, Node};

use crate::stage::check;

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Member {
        name: String,
    }

    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Team {
        first: Member,
        second: Member,
    }

    #[grano::object]
    impl Team {
        pub fn swap_and_capitalize(&mut self) {
            std::mem::swap(&mut self.first, &mut self.second);
            self.first.name.make_ascii_uppercase();
            self.second.name.make_ascii_uppercase();
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Member {
    name: String,
    is_owner: bool,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Team {
    first: Member,
    second: Member,
}

#[grano::object]
impl Team {
    pub fn owner(&self) -> String {
        if self.first.is_owner { &self.first } else { &self.second }.name.to_lowercase()
    }
}

pub async fn run() -> Fallible<()> {
    let builder = || Node::builder().data_dir("data");
    let (first, second) =
        (Member { name: "alice".into(), is_owner: true }, Member { name: "bob".into(), is_owner: false });
    let node = builder().saved::<Team>().start().await?;
    node.peer("carol").await?.create("team", Team { first, second }).await?;
    node.shutdown().await;

    let node = builder().saved::<old::Team>().start().await?;
    let _ = node.peer("carol").await?.load::<old::Team>("team").await?.swap_and_capitalize().await;
    node.shutdown().await;

    let node = builder().saved::<Team>().start().await?;
    let owner = node.peer("carol").await?.load::<Team>("team").await?.owner().await?;
    check!(owner == "alice", "{owner} has become the owner");
    Ok(())
}
