//! Three banks, each a process that keeps the others' ledgers, pay each other while they are killed and paused.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use futures_util::future::{join_all, try_join_all};
use grano::{Contact, Data, Node, Peer, Ref, Result, SavedRef, SecretKey, This, Ticket};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use crate::objects::eventually;

const BANKS: usize = 3;
const ACCOUNTS: usize = 2 * BANKS;
const TEST: &str = "posts::kills::no_money_is_made_or_lost";
/// Makes this test's process a bank: its number, its address and the scratch folder.
const BANK: &str = "GRANO_TEST_BANK";

#[derive(Default, Data)]
struct Account {
    number: usize,
    payees: BTreeMap<usize, SavedRef<Account>>,
    book: Book,
}

/// Its counts of payments are by the other account's number.
#[derive(Clone, Debug, Default, Data)]
struct Book {
    balance: i64,
    paid: [u64; ACCOUNTS],
    received: [u64; ACCOUNTS],
    /// One more than the number of the last that it has received.
    next: [u64; ACCOUNTS],
    refunded: [u64; ACCOUNTS],
    orders_taken: u64,
    orders_done: u64,
    out_of_order: u64,
}

#[grano::object]
impl Account {
    pub async fn invite(_: &This<Self>) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Self>(&grano::key().unwrap()).outright().await?.into_ticket())
    }

    pub async fn revoke(_: &This<Self>, ticket: Ticket) -> Result<bool> {
        Peer::current().unwrap().revoke(ticket.grant_id()).await
    }

    pub async fn failures(_: &This<Self>) -> Result<String> {
        Ok(format!("{:?}", Peer::current().unwrap().failed_posts(None, 10).await?))
    }

    pub async fn add_payee(this: &This<Self>, number: usize, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(number, payee)).await
    }

    pub fn pay(&mut self, to: usize, amount: i64) -> Result<()> {
        let deposit = self.payees[&to].post().deposit(self.number, self.book.paid[to], amount);
        deposit.if_undelivered(grano::post::<Self>().refund(to, amount)).send()?;
        self.book.paid[to] += 1;
        self.book.balance -= amount;
        Ok(())
    }

    pub fn pay_later(&mut self, to: usize, amount: i64) -> Result<()> {
        grano::post::<Self>().carry_out(to, amount).after(Duration::from_millis(3 * amount as u64)).send()?;
        self.book.orders_taken += 1;
        Ok(())
    }

    #[post]
    fn carry_out(&mut self, to: usize, amount: i64) -> Result<()> {
        self.book.orders_done += 1;
        self.pay(to, amount)
    }

    pub fn deposit(&mut self, from: usize, number: u64, amount: i64) {
        self.book.out_of_order += u64::from(number < self.book.next[from]);
        self.book.next[from] = number + 1;
        self.book.received[from] += 1;
        self.book.balance += amount;
    }

    #[post]
    fn refund(&mut self, to: usize, amount: i64) {
        self.book.refunded[to] += 1;
        self.book.balance += amount;
    }

    pub fn book(&self) -> &Book {
        &self.book
    }
}

async fn be_a_bank(index: usize, ip: &str, scratch: &Path) -> Result<()> {
    let (key, address) =
        (|it: usize| SecretKey::from_seed([it as u8; 32]), |it| format!("{ip}:{}", 7400 + it));
    let others = [1, 2].map(|step| (index + step) % BANKS);
    let others = others.map(|it| Contact { key: key(it).public(), hints: vec![address(it)] });
    let builder = Node::builder().threads(1).key(key(index)).data_dir(scratch.join(format!("bank-{index}")));
    let builder = builder.keepers(others.clone()).keeps_for(others);
    let node = builder.saved::<Account>().allow_saved_refs::<Account>().listen(&address(index)).await?;
    for number in [2 * index, 2 * index + 1] {
        let (key, file) = (number.to_string(), scratch.join(number.to_string()));
        if !file.exists() {
            let bank = node.peer(&format!("bank-{index}")).await?;
            bank.create(&key, Account { number, ..Account::default() }).await?;
            let ticket = bank.mint::<Account>(&key).outright().await?.into_ticket();
            eventually("all are in step", async || node.ledger_status().iter().all(|it| it.is_in_step)).await;
            fs::write(file, ticket.to_string()).unwrap();
        }
    }
    // Until the test's end closes it.
    tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await.unwrap();
    Ok(())
}

/// Dropping it kills it.
struct Bank(Child);

impl Drop for Bank {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn is_settled(books: &[Book]) -> bool {
    books.iter().enumerate().all(|(from, book)| {
        let has_arrived = |to: usize| books[to].received[from] + book.refunded[to] >= book.paid[to];
        book.orders_done >= book.orders_taken && (0..ACCOUNTS).all(has_arrived)
    })
}

#[tokio::test]
async fn no_money_is_made_or_lost() -> Result<()> {
    if let Ok(bank) = env::var(BANK) {
        let [index, ip, scratch] = bank.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{bank}") };
        return be_a_bank(index.parse().unwrap(), ip, scratch.as_ref()).await;
    }
    let scratch = tempfile::tempdir().unwrap();
    let ip = format!("127.63.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    let start = |index: usize| {
        let mut command = Command::new(env::current_exe().unwrap());
        command
            .args(["--exact", TEST, "--nocapture"])
            .env(BANK, format!("{index} {ip} {}", scratch.path().display()));
        Some(Bank(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap()))
    };
    let mut banks: [_; BANKS] = std::array::from_fn(start);
    let ticket =
        |number: usize| fs::read_to_string(scratch.path().join(number.to_string())).ok()?.parse().ok();
    eventually("the banks open", async || (0..ACCOUNTS).all(|number| ticket(number).is_some())).await;
    let tickets: Vec<Ticket> = (0..ACCOUNTS).filter_map(ticket).collect();
    let node = Node::builder().threads(1).start().await?;
    let client = node.transient_peer();
    let account = |number: usize| client.open::<Account>(&tickets[number]);
    let mut invitations = Vec::new();
    for (from, to) in (0..ACCOUNTS).flat_map(|from| (0..ACCOUNTS).map(move |to| (from, to))) {
        let invitation = account(to).invite().await?;
        account(from).add_payee(to, client.open::<Account>(&invitation)).await?;
        invitations.push((to, invitation));
    }

    let (is_over, confirmed, unsure) = (Cell::new(false), Cell::new(0), Cell::new(0));
    let paying = join_all((0..4 * ACCOUNTS).map(async |customer| {
        let mut from = account(customer % ACCOUNTS);
        while !is_over.get() {
            let (to, amount) = (rand::random_range(..ACCOUNTS), rand::random_range(1..1000i64));
            match if amount % 4 == 0 { from.pay_later(to, amount) } else { from.pay(to, amount) }.await {
                Ok(()) => confirmed.update(|count| count + 1),
                Err(error) => {
                    unsure.update(|count| count + u64::from(!error.did_not_run()));
                    sleep(Duration::from_millis(100)).await;
                    from = account(customer % ACCOUNTS);
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
    }));
    let revoking = async {
        while !is_over.get() {
            sleep(Duration::from_secs(3)).await;
            let (at, invitation) = &invitations[rand::random_range(..invitations.len())];
            eventually("it is revoked", async || account(*at).revoke(invitation).await.is_ok()).await;
        }
    };
    let faults = async {
        for round in 0..6 {
            let (before, victim) = (confirmed.get(), (round + round / 3) % BANKS);
            sleep(Duration::from_secs(2)).await;
            eventually("payments go on", async || confirmed.get() > before + 500).await;
            let pid = Pid::from_child(&banks[victim].as_ref().unwrap().0);
            // A keeper takes over within the longer absences.
            let absence = Duration::from_secs(if round % 3 == 0 { 0 } else { 9 });
            if round % 3 == 2 {
                kill_process(pid, Signal::STOP).unwrap();
                sleep(absence).await;
                kill_process(pid, Signal::CONT).unwrap();
            } else {
                banks[victim] = None;
                sleep(absence).await;
                banks[victim] = start(victim);
            }
        }
        sleep(Duration::from_secs(3)).await;
        banks.fill_with(|| None);
        banks = std::array::from_fn(start);
        is_over.set(true);
    };
    tokio::join!(paying, revoking, faults);

    let books = async || try_join_all((0..ACCOUNTS).map(|number| account(number).book())).await;
    let settled = async || {
        timeout(Duration::from_secs(5), books()).await.is_ok_and(|it| it.is_ok_and(|it| is_settled(&it)))
    };
    eventually("every payment has arrived or come back", settled).await;
    // A repeat would come within this.
    sleep(Duration::from_secs(6)).await;
    let mut last = Vec::new();
    eventually("the books are read", async || books().await.map(|books| last = books).is_ok()).await;
    for (from, book) in last.iter().enumerate() {
        let arrived: [u64; ACCOUNTS] = std::array::from_fn(|to| last[to].received[from] + book.refunded[to]);
        assert_eq!((arrived, book.orders_done, book.out_of_order), (book.paid, book.orders_taken, 0));
        assert_eq!(account(from).failures().await?, "[]");
    }
    assert_eq!(last.iter().map(|book| book.balance).sum::<i64>(), 0);
    let [paid, refunded] =
        [|it: &Book| it.paid, |it: &Book| it.refunded].map(|of| last.iter().flat_map(of).sum::<u64>());
    let (confirmed, unsure) = (confirmed.get(), unsure.get());
    println!("{paid} payments, {refunded} refunds, {confirmed} confirmed and {unsure} unsure");
    assert!((confirmed..=confirmed + unsure).contains(&paid) && refunded > 0);
    Ok(())
}
