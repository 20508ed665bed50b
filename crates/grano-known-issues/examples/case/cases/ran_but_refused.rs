//! A call that fails as `Refused` did not run, also if its method returns an expired ticket's promise.

use grano::{ErrorKind, Fallible, Node, Peer, Promise, Ticket};

use crate::stage::{check, home_with, is_control, pause, secs, site};

struct Film;

#[grano::object]
impl Film {}

#[derive(serde::Serialize, serde::Deserialize)]
struct Account {
    credits: u32,
    film: Ticket,
}

#[grano::object]
impl Account {
    pub async fn rent(&mut self) -> Promise<Film> {
        self.credits -= 1;
        let film = Peer::current().unwrap().open(&self.film);
        pause(200).await;
        film
    }

    pub fn credits(&self) -> u32 {
        self.credits
    }
}

pub async fn run() -> Fallible<()> {
    let (_c, carol) = home_with(Node::builder().saved::<Account>().restore(|_| Ok(Film))).await?;
    let lifetime = secs(if is_control() { 60 } else { 1 });
    let film = carol.mint::<Film>("film").expires_in(lifetime).await?.into_ticket();
    carol.create("alice", Account { credits: 100, film }).await?;
    let (_a, alice) = site().await?;
    let account = alice.open::<Account>(carol.mint::<Account>("alice").await?.ticket()).await?;
    pause(1500).await;

    let is_refused = account.rent().await.is_err_and(|error| error.kind() == ErrorKind::Refused);
    check!(!is_refused || account.credits().await? == 100, "the call was `Refused`, and took a credit");
    Ok(())
}
