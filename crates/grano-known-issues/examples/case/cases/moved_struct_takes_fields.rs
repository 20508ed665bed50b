//! Older code that moves a struct and edits it keeps a newer version's fields with it, or is refused.

use grano::Fallible;

use crate::stage::check;
use crate::versions::{create, with};

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Page {
        text: String,
        revision: u32,
    }

    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Site {
        live: Page,
        draft: Option<Page>,
    }

    #[grano::object]
    impl Site {
        pub fn publish(&mut self) {
            self.live = self.draft.take().unwrap();
            self.live.revision += 1;
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Page {
    text: String,
    revision: u32,
    #[serde(default)]
    readers: String,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Site {
    live: Page,
    draft: Option<Page>,
}

#[grano::object]
impl Site {
    pub fn live(&self) -> String {
        format!("{} for {}", self.live.text, self.live.readers)
    }
}

pub async fn run() -> Fallible<()> {
    let page = |text: &str, readers: &str| Page { text: text.into(), revision: 1, readers: readers.into() };
    create(Site { live: page("hello", "everyone"), draft: Some(page("salaries", "the board")) }).await?;
    let _ = with::<old::Site, _>(async |site| site.publish().await).await?;
    let live = with::<Site, _>(async |site| site.live().await).await??;
    check!(["hello for everyone", "salaries for the board"].contains(&&*live), "the live page is {live}");
    Ok(())
}
