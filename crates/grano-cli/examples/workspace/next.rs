//! The workspace's next release, which migrates each account: a payment no longer writes all its payees again.

mod objects;

use grano::{Data, SavedRef, Table};

#[derive(Data)]
struct FirstAccount {
    balance: u64,
    payees: std::collections::BTreeMap<String, SavedRef<Account>>,
}

#[derive(Default, Data)]
#[data(version = 2, from = FirstAccount)]
struct Account {
    balance: u64,
    payees: Table<String, SavedRef<Account>>,
}

impl From<FirstAccount> for Account {
    fn from(FirstAccount { balance, payees }: FirstAccount) -> Self {
        Self { balance, payees: payees.into() }
    }
}

fn main() -> std::process::ExitCode {
    objects::app().run()
}
