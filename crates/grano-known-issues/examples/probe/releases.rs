//! Saved types that change from one release of a program to the next. `$RELEASE` chooses it.

use grano_cli::App;

pub fn add_to(app: App) -> App {
    match std::env::var("RELEASE").as_deref() {
        Ok("1") => app
            .saved::<first::Customer>("customer")
            .saved::<first::Refund>("refund")
            .saved::<first_till::Till>("till"),
        Ok("2") => app
            .saved::<second::Customer>("customer")
            .saved::<second::Refund>("refund")
            .saved::<second_till::Till>("till"),
        Ok("3") => app.saved::<third::Refund>("refund"),
        _ => app,
    }
}

mod first {
    #[derive(Default, grano::Data)]
    pub struct Customer {
        pub phone: String,
    }

    #[grano::object]
    impl Customer {}

    #[derive(Default, grano::Data)]
    pub struct Refund {
        cents: u32,
    }

    #[grano::object]
    impl Refund {}
}

/// It migrates both types, but not a customer whose phone is blank.
mod second {
    use std::num::ParseIntError;

    use super::first::Customer as Earlier;

    #[derive(Default, grano::Data)]
    #[data(version = 2, from = Earlier)]
    pub struct Customer {
        phone: u64,
    }

    impl TryFrom<Earlier> for Customer {
        type Error = ParseIntError;

        fn try_from(earlier: Earlier) -> Result<Self, ParseIntError> {
            Ok(Self { phone: earlier.phone.parse()? })
        }
    }

    #[grano::object]
    impl Customer {}

    #[derive(Default, grano::Data)]
    #[data(version = 2, since = 1)]
    pub struct Refund {
        cents: u64,
    }

    #[grano::object]
    impl Refund {}
}

/// It no longer reads the first release's refunds.
mod third {
    #[derive(Default, grano::Data)]
    #[data(version = 2)]
    pub struct Refund {
        cents: u64,
    }

    #[grano::object]
    impl Refund {}
}

/// Defines a till whose takings serde reads, with these variants as their keys.
macro_rules! till {
    ($release:ident, $version:meta, { $($variants:tt)* }, $takings:expr) => {
        mod $release {
            use std::collections::BTreeMap;

            use serde::{Deserialize, Serialize};

            #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
            enum Means { $($variants)* }

            #[derive(Debug, PartialEq, grano::Data, Serialize, Deserialize)]
            #[data(serde)]
            struct Takings {
                by: BTreeMap<Means, u64>,
            }

            #[derive(grano::Data)]
            #[$version]
            pub struct Till {
                takings: Takings,
            }

            impl Default for Till {
                fn default() -> Self {
                    Self { takings: Takings { by: $takings.into() } }
                }
            }

            #[grano::object]
            impl Till {
                pub fn total(&self) -> u64 {
                    self.takings.by.values().sum()
                }
            }
        }
    };
}

till!(first_till, data(version = 1), { Card, Debit }, [(Means::Card, 300), (Means::Debit, 20)]);
till!(
    second_till,
    data(version = 2, since = 1),
    {
        #[serde(alias = "Debit")]
        Card
    },
    []
);
