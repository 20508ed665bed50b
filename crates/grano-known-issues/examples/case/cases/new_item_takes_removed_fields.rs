//! An item that older code adds gets none of a newer version's fields from an equal one that it removes.

use std::collections::VecDeque;

use grano::Fallible;

use crate::stage::check;
use crate::versions::{create, with};

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Payment {
        amount: u32,
    }

    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Queue {
        due: std::collections::VecDeque<Payment>,
    }

    #[grano::object]
    impl Queue {
        pub fn advance(&mut self) {
            self.due.pop_front();
            self.due.push_back(Payment { amount: 5 });
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Payment {
    amount: u32,
    #[serde(default)]
    payee: String,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Queue {
    due: VecDeque<Payment>,
}

#[grano::object]
impl Queue {
    pub fn last_payee(&self) -> &str {
        &self.due[1].payee
    }
}

pub async fn run() -> Fallible<()> {
    let due = [(5, "ann"), (7, "bob")].map(|(amount, payee)| Payment { amount, payee: payee.into() });
    create(Queue { due: due.into() }).await?;
    let _ = with::<old::Queue, _>(async |queue| queue.advance().await).await?;
    let payee = with::<Queue, _>(async |queue| queue.last_payee().await).await??;
    check!(payee != "ann", "the new payment has the removed one's payee");
    Ok(())
}
