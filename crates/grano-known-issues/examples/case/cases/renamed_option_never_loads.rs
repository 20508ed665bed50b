//! An object still loads after older code has set a renamed field, in a record that does not list the rename.

use grano::Fallible;

use crate::stage::check;
use crate::versions::{create, with};

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Door {
        number: u32,
        allow: Option<bool>,
    }

    #[grano::object]
    impl Door {
        pub fn forbid(&mut self) {
            self.allow = Some(false);
        }
    }
}

/// It lists no former name, as no record does in format 1 or 2.
mod unlisted {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Door {
        pub number: u32,
        pub allowed: Option<bool>,
    }

    #[grano::object]
    impl Door {}
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Door {
    number: u32,
    #[serde(alias = "allow")]
    allowed: Option<bool>,
}

#[grano::object]
impl Door {}

pub async fn run() -> Fallible<()> {
    create(unlisted::Door { number: 0, allowed: Some(true) }).await?;
    let _ = with::<old::Door, _>(async |door| door.forbid().await).await?;
    let loaded = with::<Door, _>(async |_| Ok(())).await?;
    check!(loaded.is_ok(), "the newer code cannot load the object: {loaded:?}");
    Ok(())
}
