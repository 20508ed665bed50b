//! The `grano` command, with one more saved type for the scripts beside this crate.
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano::{Bytes, CallKey, Error, Log, Peer, Position, Ref, Result, SavedRef, Stream, Table, This};

#[derive(Default, grano::Data)]
struct Desk {
    /// Each effect: what it was, its number, and when it ran.
    journal: Log<(String, u64, u64)>,
    other: Option<SavedRef<Desk>>,
    rows: Table<u64, Bytes>,
    version: u64,
}

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

/// Bytes that do not compress, and that start with `version`.
fn row(version: u64, key: u64, size: usize) -> Bytes {
    let mut bytes = vec![0; size.max(8)];
    fastrand::Rng::with_seed(version << 32 | key).fill(&mut bytes);
    bytes[..8].copy_from_slice(&version.to_be_bytes());
    bytes.into()
}

#[grano::object]
impl Desk {
    pub async fn link(this: &This<Self>, other: Ref<Desk>) -> Result<()> {
        let other = Ref::save(&Ref::outright(&other)).await?;
        this.update(|desk| desk.other = Some(other)).await
    }

    pub fn note(&mut self, what: String, number: u64) -> u64 {
        self.journal.push((what, number, now()))
    }

    pub fn note_once(&mut self, #[once] key: CallKey, number: u64) -> u64 {
        self.note("once".into(), number)
    }

    /// Posts `count` notes to the other desk, each with a refund.
    pub fn pay(&mut self, #[once] key: CallKey, first: u64, count: u64) -> Result<u64> {
        let other = self.other.as_ref().ok_or(Error::failed("not linked"))?;
        for number in first..first + count {
            let refund = grano::post::<Self>().note("refund", number);
            other.post().note("got", number).if_undelivered(refund).send()?;
        }
        Ok(self.note("paid".into(), first))
    }

    /// Sets `count` alarms, from that time on and `step` apart.
    pub fn alarm(&mut self, #[once] key: CallKey, first: u64, count: u64, at: u64, step: u64) -> Result<u64> {
        for index in 0..count {
            let time = UNIX_EPOCH + Duration::from_millis(at + index * step);
            grano::post::<Self>().note("rang", first + index).at(time).outright().send()?;
        }
        Ok(self.note("set".into(), first))
    }

    /// Rings every `period`, `left` more times.
    pub fn tick(&mut self, left: u64, period: u64) -> Result<()> {
        if left > 0 {
            grano::post::<Self>()
                .tick(left - 1, period)
                .after(Duration::from_millis(period))
                .outright()
                .send()?;
        }
        self.note("tick".into(), left);
        Ok(())
    }

    /// Makes more desks, each with an alarm for `at` that posts to this desk's other.
    pub async fn breed(
        this: &This<Self>,
        prefix: String,
        count: u64,
        at: u64,
        links: Option<Ref<Desk>>,
    ) -> Result<()> {
        let (_, peer) = (this, Peer::current().unwrap());
        let saved = match links {
            Some(other) => Some(Ref::save(&Ref::outright(&other)).await?),
            None => None,
        };
        for number in 0..count {
            let desk = peer
                .create(&format!("{prefix}{number}"), Desk { other: saved.clone(), ..Desk::default() })
                .await?;
            desk.arm(number, at).await?;
        }
        Ok(())
    }

    pub fn arm(&mut self, number: u64, at: u64) -> Result<()> {
        grano::post::<Self>().report(number).at(UNIX_EPOCH + Duration::from_millis(at)).outright().send()
    }

    #[post]
    fn report(&mut self, number: u64) -> Result<()> {
        self.version += 1;
        self.other.iter().try_for_each(|other| other.post().note("got", number).send())
    }

    /// Writes rows `first..first + count` in one save.
    pub fn fill(&mut self, version: u64, first: u64, count: u64, size: u64) -> u64 {
        if version > self.version {
            self.version = version;
            (first..first + count)
                .for_each(|key| _ = self.rows.insert(key, row(version, key, size as usize)));
        }
        self.version
    }

    /// The version, how many rows there are, and how many of those are whole and of that version.
    pub fn check(&self) -> (u64, u64, u64) {
        let whole = self.rows.iter().filter(|(key, it)| **it == row(self.version, **key, it.len())).count();
        (self.version, self.rows.len() as u64, whole as u64)
    }

    pub fn clear(&mut self) {
        self.rows.clear();
    }

    pub fn count(&self) -> u64 {
        self.journal.last_number()
    }

    pub fn entries(&self) -> Vec<(String, u64, u64)> {
        self.journal.iter().map(|(_, it)| it.clone()).collect()
    }

    pub fn follow(&self, after: Position) -> Stream<(Position, (String, u64, u64))> {
        self.journal.follow(after)
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Desk>("desk").allow_saved_refs("desk").run()
}
