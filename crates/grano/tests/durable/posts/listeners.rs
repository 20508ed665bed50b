//! A listener that calls back can set alarms, which end with the guest whose call it has heard of.

use std::time::Duration;

use grano::testing::Network;
use grano::{Data, Node, Peer, Ref, Result, Ticket, Trace, Unsaved};
use tokio::time::sleep;

use super::A_WHILE;
use crate::sites::Site;

#[derive(Default, Data)]
struct Requests {
    listener: Unsaved<Option<Ref<Bot>>>,
    reminders: Vec<String>,
}

#[grano::object]
impl Requests {
    pub fn subscribe(&mut self, listener: Ref<Bot>) {
        *self.listener = Some(listener);
    }

    pub fn submit(&self, what: String) -> Result<()> {
        self.listener.as_ref().unwrap().oneway().submitted(what)
    }

    pub fn snooze(&mut self, what: String) -> Result<()> {
        grano::post::<Self>().remind(what).after(10 * A_WHILE).send()
    }

    #[post]
    fn remind(&mut self, what: String) {
        self.reminders.push(what);
    }

    pub fn reminders(&self) -> &[String] {
        &self.reminders
    }
}

/// With how long it thinks first, and its errors.
#[derive(Trace)]
struct Bot(Ref<Requests>, #[trace(skip)] Duration, Vec<String>);

#[grano::object]
impl Bot {
    pub async fn submitted(&mut self, what: String) {
        sleep(self.1).await;
        self.2.extend(self.0.snooze(what).await.err().map(|why| why.message().into()));
    }

    pub fn errors(&self) -> &[String] {
        &self.2
    }
}

struct Office {
    network: Network,
    _site: Site,
    _node: Node,
    host: Peer,
    bot: Ref<Bot>,
    /// The bot's, and two guests'.
    tickets: Vec<Ticket>,
}

impl Office {
    async fn new(thinks_for: Duration) -> Result<Self> {
        let (network, site, mut tickets) = (Network::new(), Site::new(), Vec::new());
        let node = network.node(site.builder().saved::<Requests>()).await?;
        let (host, client) = (node.peer("acme").await?, network.peer().await);
        host.create("it", Requests::default()).await?;
        for _ in 0..3 {
            tickets.push(host.mint::<Requests>("it").outright().await?.into_ticket());
        }
        let requests = client.open::<Requests>(&tickets[0]).await?;
        let bot = client.host(Bot(requests.clone(), thinks_for, Vec::new()));
        requests.subscribe(&bot).await?;
        Ok(Self { network, _site: site, _node: node, host, bot, tickets })
    }

    async fn open(&self, ticket: usize) -> Result<Ref<Requests>> {
        self.network.peer().await.open(&self.tickets[ticket]).await
    }

    async fn reminders(&self) -> Result<Vec<String>> {
        sleep(20 * A_WHILE).await;
        self.host.load::<Requests>("it").await?.reminders().await
    }
}

#[tokio::test(start_paused = true)]
async fn its_alarm_ends_with_its_own_ticket_or_that_guests_and_with_no_other() -> Result<()> {
    for (revoked, rung) in [(0, &[][..]), (1, &["0", "2"]), (2, &["0", "1"])] {
        let office = Office::new(Duration::from_secs(4)).await?;
        for guest in 0..3 {
            // She drops her reference at once.
            office.open(guest).await?.submit(guest.to_string()).await?;
        }
        sleep(A_WHILE).await;
        assert_eq!(office.bot.errors().await?, [""; 0]);
        office.host.revoke(office.tickets[revoked].grant_id()).await?;
        assert_eq!(office.reminders().await?, rung);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_slow_one_is_refused_only_if_the_guest_has_left() -> Result<()> {
    let office = Office::new(3 * A_WHILE).await?;
    let staying = office.open(1).await?;
    staying.submit("stays").await?;
    office.open(2).await?.submit("leaves").await?;
    assert_eq!(office.reminders().await?, ["stays"]);
    let errors = office.bot.errors().await?;
    assert!(errors.len() == 1 && errors[0].contains("unknown here"), "{errors:?}");
    Ok(())
}
