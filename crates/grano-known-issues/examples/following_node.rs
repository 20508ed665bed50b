//! The `grano` command with two more kinds: a saved `diary`, whose references follow, and a `desk` that writes in one.

use std::io::Write;
use std::sync::Mutex;
use std::time::Duration;

use grano::{Bytes, Data, Log, Peer, Position, Ref, Reply, Result, Stream, This, Ticket};
use tokio::time::{Instant, sleep};

#[derive(Default, Data)]
struct Diary {
    lines: Log<String>,
    progress: u64,
}

#[grano::object]
impl Diary {
    pub fn write(&mut self, line: String) {
        self.lines.push(line);
    }

    pub fn weigh(&mut self, line: String, _ballast: Bytes) {
        self.lines.push(line);
    }

    pub fn lines(&self) -> Vec<String> {
        self.lines.iter().map(|it| it.1.clone()).collect()
    }

    pub fn follow(&self, after: Position) -> Stream<(Position, String)> {
        self.lines.follow(after)
    }

    /// A call that keeps its object busy.
    pub fn compute(&self, millis: u64) {
        std::thread::sleep(Duration::from_millis(millis));
    }

    /// Takes a while, and then writes.
    pub async fn write_later(this: &This<Self>, line: String, millis: u64) -> Result<()> {
        sleep(Duration::from_millis(millis)).await;
        this.update(|diary| _ = diary.lines.push(line)).await
    }

    /// A job that saves its progress after each step.
    pub async fn job(this: &This<Self>, steps: u64, step_ms: u64) -> Result<()> {
        for _ in 0..steps {
            sleep(Duration::from_millis(step_ms)).await;
            this.update(|diary| diary.progress += 1).await?;
        }
        Ok(())
    }

    pub fn scan(&self, bytes: usize) -> Bytes {
        vec![0; bytes].into()
    }

    /// A call that takes a while to answer.
    pub fn ponder(&self, millis: u64) -> Reply<()> {
        Reply::later(async move {
            sleep(Duration::from_millis(millis)).await;
            Ok(())
        })
    }
}

struct Desk;

#[grano::object]
impl Desk {
    /// Other calls wait meanwhile.
    pub async fn work(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis)).await
    }

    /// Takes a while, and then adds a line to a file.
    pub async fn jot(&mut self, file: String, line: String, millis: u64) {
        sleep(Duration::from_millis(millis)).await;
        let file = std::fs::OpenOptions::new().create(true).append(true).open(file);
        file.unwrap().write_all(format!("{line} {}\n", std::process::id()).as_bytes()).unwrap();
    }

    /// Adds to a balance in a database of its own, which is a file. It relies on running alone.
    pub async fn deposit(&mut self, amount: u64, millis: u64) -> u64 {
        let balance = std::fs::read_to_string("balance").map_or(0, |it| it.parse().unwrap()) + amount;
        sleep(Duration::from_millis(millis)).await;
        std::fs::write("balance", balance.to_string()).unwrap();
        balance
    }

    pub fn sign(&mut self, diary: Ref<Diary>, line: String) -> Reply<Vec<String>> {
        Reply::later(async move {
            diary.write(line).await?;
            diary.lines().await
        })
    }

    /// A task of this tenant's opens the ticket after a delay, and sends a line one way each millisecond for a time.
    /// If `is_saved`, it sends on a saved reference. It leaves its count of accepted lines and the outcome of a flush in a file.
    pub fn dictate(&self, ticket: Ticket, delay_ms: u64, for_ms: u64, file: String, is_saved: Option<bool>) {
        static FILES: Mutex<()> = Mutex::new(());
        let me = Peer::current().unwrap();
        me.clone().spawn_own(async move {
            sleep(Duration::from_millis(delay_ms)).await;
            let mut accepted = 0;
            let outcome: Result<()> = async {
                let diary = me.open::<Diary>(&ticket).await?;
                let saved = if is_saved == Some(true) { Some(Ref::save(&diary).await?) } else { None };
                let get = || saved.as_ref().map_or(diary.clone(), |it| it.get().into_ref());
                let (mut first, end) = (get(), Instant::now() + Duration::from_millis(for_ms));
                first = first.resolved().await?;
                while Instant::now() < end && Ref::failure(&get()).is_none() {
                    accepted += u64::from(get().oneway().write(accepted.to_string()).is_ok());
                    sleep(Duration::from_millis(1)).await;
                }
                Ref::flush(&get()).await.and(Ref::flush(&first).await)
            }
            .await;
            let (_one, error) = (FILES.lock(), outcome.err().map(|it| it.to_string()));
            std::fs::write("new", serde_json::json!({"accepted": accepted, "error": error}).to_string())
                .unwrap();
            std::fs::rename("new", file).unwrap();
        });
    }
}

/// It takes a second to fetch from a database.
struct Card;

#[grano::object]
impl Card {
    pub fn look(&self) {}

    pub fn another(&self, name: String) -> Reply<Ref<Card>> {
        let me = Peer::current().unwrap();
        Reply::later(async move { me.open(me.mint::<Card>(&name).outright().await?.ticket()).await })
    }
}

async fn fetch_card(_: Peer, _name: String) -> Result<Card> {
    sleep(Duration::from_secs(1)).await;
    Ok(Card)
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new()
        .saved::<Diary>("diary")
        .follows("diary")
        .allow_saved_refs("diary")
        .restored("desk", |_, _| async { Ok(Desk) })
        .restored("card", fetch_card)
        .follows("card")
        .run()
}
