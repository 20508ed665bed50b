//! A federated workspace: live documents with three roles, folders across tenants, re-sharing, files, reminders and payments.
//!
//! `cargo run --example workspace -- cluster up --nodes 3` runs it. `tour.sh` beside this file does that, and uses each
//! part. `trial.py` takes it through kills, and an upgrade to `next.rs`.

mod objects;

/// Only banks hold accounts, since `credit` makes money. A customer holds a wallet.
#[derive(Default, grano::Data)]
struct Account {
    balance: u64,
    payees: std::collections::BTreeMap<String, grano::SavedRef<Account>>,
}

fn main() -> std::process::ExitCode {
    objects::app().run()
}
