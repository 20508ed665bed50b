//! An account that knows another.

use grano::{Forward, Peer, Ref, Result, SavedRef, This, Ticket};

#[derive(Default, grano::Data)]
pub struct Account {
    balance: u64,
    payee: Option<SavedRef<Account>>,
}

#[grano::object]
impl Account {
    pub fn balance(&self) -> u64 {
        self.balance
    }

    pub async fn set_payee(this: &This<Self>, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| account.payee = Some(payee)).await
    }

    fn payee(&self) -> &SavedRef<Account> {
        self.payee.as_ref().expect("a payee has been set")
    }

    /// A ticket that ends with the caller's access.
    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let (host, key) = (Peer::current().expect("a method has a peer"), grano::key().expect("it is saved"));
        Ok(host.mint::<Self>(&key).under(&grano::access()?).await?.into_ticket())
    }

    pub fn share_payee(&self) -> Forward<Ticket> {
        self.payee().get().forward().share()
    }
}
