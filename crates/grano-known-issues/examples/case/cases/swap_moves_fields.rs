//! Older code that swaps two values and edits both leaves a newer version's fields with their owners, or is refused.

use grano::Fallible;

use crate::stage::check;
use crate::versions::{create, with};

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
    let member = |name: &str, is_owner| Member { name: name.into(), is_owner };
    create(Team { first: member("alice", true), second: member("bob", false) }).await?;
    let _ = with::<old::Team, _>(async |team| team.swap_and_capitalize().await).await?;
    let owner = with::<Team, _>(async |team| team.owner().await).await??;
    check!(owner == "alice", "{owner} has become the owner");
    Ok(())
}
