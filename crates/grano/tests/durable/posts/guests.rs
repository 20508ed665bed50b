//! Every turn has an access that can be saved, and it gives no more than its caller had.

use grano::testing::Network;
use grano::{Data, Node, Peer, Promise, Ref, Result, SavedRef, This, Ticket};
use tokio::time::sleep;

use super::{A_WHILE, DAY, linked};
use crate::sites::Site;

#[derive(Default, Data)]
struct Account {
    notes: Vec<String>,
    payee: Option<SavedRef<Account>>,
}

#[grano::object]
impl Account {
    pub async fn link(this: &This<Self>, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| account.payee = Some(payee)).await
    }

    pub fn payee(&self) -> Promise<Account> {
        self.payee.as_ref().unwrap().get()
    }

    /// Its deposit sets an alarm with a text of this length.
    pub fn pay(&mut self, padding: usize) -> Result<()> {
        let refund = grano::post::<Self>().deposit("refund", 0usize);
        self.payee.as_ref().unwrap().post().deposit("payment", padding).if_undelivered(refund).send()
    }

    pub fn deposit(&mut self, what: String, padding: usize) -> Result<()> {
        let user = grano::access()?.user().unwrap_or("nobody".into());
        self.notes.push(format!("{what} by {user}"));
        grano::post::<Self>().ring(" ".repeat(padding)).after(DAY).send()?;
        self.try_to_mint()
    }

    #[post]
    fn ring(&mut self, _padding: String) -> Result<()> {
        self.notes.push("alarm".into());
        self.try_to_mint()
    }

    fn try_to_mint(&self) -> Result<()> {
        let (host, access) = (Peer::current().unwrap(), grano::access()?);
        host.clone().spawn(async move {
            if host.mint::<Account>("it").under(&access).await.is_ok() {
                host.load::<Account>("it").await.unwrap().note("minted").await.unwrap();
            }
        });
        Ok(())
    }

    pub fn note(&mut self, text: String) {
        self.notes.push(text);
    }

    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// As a bot would.
    pub async fn deposit_in(_: &This<Self>, other: Ref<Account>) -> Result<()> {
        other.deposit("gift", 0usize).await
    }
}

struct Holder {
    _site: Site,
    node: Node,
    peer: Peer,
    ticket: Ticket,
}

impl Holder {
    async fn new(network: &Network, name: &str) -> Result<Self> {
        let site = Site::new();
        let node = network.node(site.builder().saved::<Account>().allow_saved_refs::<Account>()).await?;
        let peer = node.peer(name).await?;
        peer.create("it", Account::default()).await?;
        let ticket = peer.mint::<Account>("it").label(name).outright().await?.into_ticket();
        Ok(Self { _site: site, node, peer, ticket })
    }

    async fn account(&self) -> Result<Ref<Account>> {
        self.peer.load("it").await
    }

    /// Once its alarms have rung.
    async fn notes(&self, network: &Network) -> Result<Vec<String>> {
        sleep(A_WHILE).await;
        network.set_date(&self.node, network.date(&self.node) + 2 * DAY);
        sleep(A_WHILE).await;
        self.account().await?.notes().await
    }
}

/// Alice's account pays into Bob's.
async fn pair(network: &Network) -> Result<(Holder, Holder)> {
    let (alice, bob) = (Holder::new(network, "alice").await?, Holder::new(network, "bob").await?);
    alice.account().await?.link(alice.peer.open::<Account>(&bob.ticket)).await?;
    Ok((alice, bob))
}

#[tokio::test(start_paused = true)]
async fn a_guests_payment_sets_its_payees_alarm_and_neither_of_them_mints() -> Result<()> {
    let network = Network::new();
    let (alice, bob) = pair(&network).await?;
    network.peer().await.open::<Account>(&alice.ticket).pay(0usize).await?;
    assert_eq!(bob.notes(&network).await?, ["payment by nobody", "alarm"]);
    assert!(alice.peer.failed_posts(None, 1).await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_does_one_on_a_reference_that_came_through_a_third_node() -> Result<()> {
    let network = Network::new();
    let ((broker, bob), alice) = (pair(&network).await?, Holder::new(&network, "alice").await?);
    alice.account().await?.link(alice.peer.open::<Account>(&broker.ticket).payee()).await?;
    network.peer().await.open::<Account>(&alice.ticket).pay(0usize).await?;
    assert_eq!(bob.notes(&network).await?, ["payment by nobody", "alarm"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn its_owners_payment_may_mint_and_its_alarm_ends_with_the_saved_reference() -> Result<()> {
    let network = Network::new();
    let (alice, bob) = pair(&network).await?;
    alice.peer.spawn_own(alice.account().await?.pay(0usize)).await??;
    sleep(A_WHILE).await;
    bob.peer.revoke(bob.ticket.grant_id()).await?;
    assert_eq!(bob.notes(&network).await?, ["payment by nobody", "minted"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revoked_guests_refund_sets_its_alarm_and_neither_of_them_mints() -> Result<()> {
    let network = Network::new();
    let (alice, bob) = pair(&network).await?;
    network.cut(&alice.node, &bob.node);
    network.peer().await.open::<Account>(&alice.ticket).pay(0usize).await?;
    alice.peer.revoke(alice.ticket.grant_id()).await?;
    bob.peer.revoke(bob.ticket.grant_id()).await?;
    network.heal();
    assert_eq!(alice.notes(&network).await?, ["refund by nobody", "alarm"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_payment_whose_method_fails_as_its_alarm_is_refused_is_undone_and_refunded() -> Result<()> {
    let network = Network::new();
    let (alice, bob) = pair(&network).await?;
    alice.account().await?.pay(2usize << 20).await?;
    assert_eq!(bob.notes(&network).await?, [""; 0]);
    assert_eq!(alice.notes(&network).await?, ["refund by nobody", "alarm"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_bot_calls_in_her_name_but_sets_no_alarm_that_would_outlast_its_own_guest() -> Result<()> {
    let network = Network::new();
    let (alice, bot) = (Holder::new(&network, "alice").await?, Holder::new(&network, "bot").await?);
    let (client, login) = (network.peer().await, alice.peer.log_in(alice.ticket.grant_id(), 9 * DAY).await?);
    let hers = client.open::<Account>(login.ticket());
    super::assert_says(client.open::<Account>(&bot.ticket).deposit_in(hers).await, "which is unknown here");
    assert_eq!(alice.notes(&network).await?, ["gift by alice"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_guest_whose_sharer_is_away_holds_up_only_his_own_alarms() -> Result<()> {
    let (network, carol, dave, _) = linked().await?;
    let guests = network.peer().await.open::<super::Bureau>(&carol.share().await?).other();
    for _ in 0..300 {
        guests.remind(dave.time_in(DAY), "guest", false).await?;
    }
    let (owners, others) = (dave.bureau().await, carol.peer.open::<super::Bureau>(&dave.share().await?));
    others.remind(dave.time_in(2 * DAY), "other", false).await?;
    owners.remind(dave.time_in(3 * DAY), "owner", false).await?;
    network.cut(&carol.node, &dave.node);
    sleep(A_WHILE).await;
    dave.skip(4 * DAY);
    dave.assert_notes(&["other", "owner"]).await;
    network.heal();
    dave.assert_notes(&[&["other", "owner"][..], &["guest"; 300]].concat()).await;
    Ok(())
}
