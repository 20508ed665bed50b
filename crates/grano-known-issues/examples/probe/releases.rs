//! Saved types that change from one release of a program to the next. `$RELEASE` chooses it.

use grano_cli::App;

pub fn add_to(app: App) -> App {
    match std::env::var("RELEASE").as_deref() {
        Ok("1") => app.saved::<first::Customer>("customer").saved::<first::Refund>("refund"),
        Ok("2") => app.saved::<second::Customer>("customer").saved::<second::Refund>("refund"),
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
