//! A method that panics leaves no trace in a saved object.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::future::join_all;
use grano::{Data, Error, ErrorKind, Node, Peer, Ref, Result, Table, This, Unsaved};

use crate::objects::Tally;
use crate::sites::Site;

#[derive(Default, Data)]
struct Bank {
    cash: u32,
    accounts: Table<u32, u32>,
    visits: Unsaved<u32>,
    looks: Unsaved<AtomicU32>,
}

#[grano::object]
impl Bank {
    pub fn deposit(&mut self, account: u32, amount: u32) {
        self.accounts.insert(account, self.accounts.get(&account).unwrap_or(&0) + amount);
        self.cash += amount;
        *self.visits += 1;
    }

    /// Panics halfway if `to` has no account.
    pub fn transfer(&mut self, from: u32, to: u32, witness: Ref<Tally>) -> Result<()> {
        *self.accounts.get_mut(&from).expect("a payer") -= 30;
        self.cash -= 30;
        witness.oneway().add()?;
        *self.accounts.get_mut(&to).expect("a payee") += 30;
        self.cash += 30;
        Ok(())
    }

    pub async fn transfer_slowly(this: &This<Self>, from: u32, to: u32, witness: Ref<Tally>) -> Result<()> {
        witness.add().await?;
        this.update(|bank| bank.transfer(from, to, witness)).await?
    }

    pub fn close_and_panic(&mut self) {
        self.accounts.clear();
        panic!("as the test asked");
    }

    pub fn charge_and_fail(&mut self) -> Result<()> {
        self.cash += 1;
        Err(Error::failed("declined"))
    }

    pub fn totals(&self) -> (u32, u32) {
        (self.cash, self.accounts.values().sum())
    }

    pub fn visit(&mut self, account: u32) -> u32 {
        *self.visits += 1;
        self.accounts[&account]
    }

    pub fn look(&self, account: u32) -> (u32, u32) {
        (self.looks.fetch_add(1, SeqCst), self.accounts[&account])
    }

    pub async fn look_in_a_step(this: &This<Self>, account: u32) -> Result<(u32, u32)> {
        this.read(|bank| bank.look(account)).await
    }

    pub fn visits(&self) -> u32 {
        *self.visits
    }
}

async fn start(site: &Site) -> Result<(Node, Peer)> {
    let node =
        Node::builder().threads(2).data_dir(site.data()).saved::<Bank>().saved::<Holder>().start().await?;
    let carol = node.peer("carol").await?;
    Ok((node, carol))
}

#[tokio::test]
async fn a_panic_is_rolled_back_and_an_error_is_saved() -> Result<()> {
    let site = Site::new();
    let (node, carol) = start(&site).await?;
    let (bank, witness) = (carol.create("bank", Bank::default()).await?, carol.host(Tally::default()));
    bank.deposit(1, 100).await?;
    for panics in
        [bank.transfer(1, 2, &witness), bank.transfer_slowly(1, 2, &witness), bank.close_and_panic()]
    {
        let error = panics.await.unwrap_err();
        assert!(error.kind() == ErrorKind::Failed && error.message().contains("panicked"), "{error}");
    }
    assert_eq!(bank.totals().await?, (100, 100));
    assert!(bank.charge_and_fail().await.is_err());
    node.close().await;

    let (_node, carol) = start(&site).await?;
    assert_eq!(carol.load::<Bank>("bank").await?.totals().await?, (101, 100));
    Ok(())
}

#[tokio::test]
async fn a_panic_undoes_its_own_messages_and_no_other_call() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    let tally = Tally::default();
    let (witnessed, witness) = (tally.0.clone(), carol.host(tally));
    let bank = carol.create("bank", Bank::default()).await?;
    let calls = (0..20).flat_map(|_| [bank.deposit(1, 100), bank.transfer(1, 2, &witness)]);
    let succeeded: Vec<_> = join_all(calls).await.iter().map(Result::is_ok).collect();
    assert_eq!(succeeded, [true, false].repeat(20));
    assert_eq!(bank.totals().await?, (2000, 2000));
    witness.add().await?;
    assert_eq!(witnessed.load(SeqCst), 1);
    Ok(())
}

#[tokio::test]
async fn a_panic_resets_unsaved_fields_though_it_changed_nothing_else() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    let bank = carol.create("bank", Bank::default()).await?;
    bank.deposit(1, 100).await?;
    assert!(bank.visit(7).await.is_err());
    assert_eq!((bank.visits().await?, bank.totals().await?), (0, (100, 100)));
    Ok(())
}

#[tokio::test]
async fn so_does_a_readers_panic() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    let bank = carol.create("bank", Bank::default()).await?;
    bank.deposit(1, 100).await?;
    assert!(bank.look(7).await.is_err());
    assert_eq!(bank.look(1).await?, (0, 100));
    assert!(bank.look_in_a_step(7).await.is_err());
    assert_eq!(bank.look(1).await?, (0, 100));
    Ok(())
}

#[derive(Default, grano::Data, grano::Trace)]
struct Holder {
    field: grano::UntilRestart<Option<Ref<Tally>>>,
    rows: grano::UntilRestart<Table<u32, Ref<Tally>>>,
}

#[grano::object]
impl Holder {
    pub fn hold(&mut self, tally: Ref<Tally>, in_a_row: bool, panics: bool) {
        match in_a_row {
            true => self.rows.insert(0, tally),
            false => self.field.replace(tally),
        };
        assert!(!panics, "as the test asked");
    }

    pub fn held(&self) -> Vec<Ref<Tally>> {
        self.field.iter().chain(self.rows.values()).cloned().collect()
    }
}

#[tokio::test]
async fn a_panic_puts_the_saved_references_back() -> Result<()> {
    let site = Site::new();
    let (_node, carol) = start(&site).await?;
    let holder = carol.create("holder", Holder::default()).await?;
    let [field, row, stray] = [(); 3].map(|()| carol.host(Tally::default()));
    holder.hold(&field, false, false).await?;
    holder.hold(&row, true, false).await?;
    for in_a_row in [false, true] {
        assert!(holder.hold(&stray, in_a_row, true).await.is_err());
        let held: Vec<_> = holder.held().await?.iter().map(Ref::try_identity).collect();
        assert_eq!(held, [Ok(Some(Ref::identity(&field).await?)), Ok(Some(Ref::identity(&row).await?))]);
    }
    Ok(())
}
