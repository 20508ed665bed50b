//! Older code that swaps two values which it reads as equal leaves a newer version's fields with their owners, or is refused.

use grano::Fallible;

use crate::stage::check;
use crate::versions::{create, with};

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Member {}

    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Team {
        first: Member,
        second: Member,
    }

    #[grano::object]
    impl Team {
        pub fn swap(&mut self) {
            std::mem::swap(&mut self.first, &mut self.second);
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Member {
    name: String,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Team {
    first: Member,
    second: Member,
}

#[grano::object]
impl Team {
    pub fn first(&self) -> String {
        self.first.name.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let member = |name: &str| Member { name: name.into() };
    create(Team { first: member("alice"), second: member("bob") }).await?;
    let swapped = with::<old::Team, _>(async |team| team.swap().await).await?;
    let first = with::<Team, _>(async |team| team.first().await).await??;
    check!(swapped.is_err() || first == "bob", "{first} is still the first");
    Ok(())
}
