//! Calls with a key, which run once.

use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::{join_all, try_join_all};
use grano::testing::{Network, give};
use grano::{
    Any, CallKey, Data, ErrorKind, Fleet, Forward, Node, Peer, Promise, Quotas, Ref, Reply, Result, SavedRef,
    This, Ticket, Trace, Value,
};
use tokio::time::sleep;

use crate::sites::Site;

const KEYS_PER_DAY: usize = 700;

#[derive(Default, Data)]
struct Purse {
    spent: u64,
    runs: u64,
}

#[grano::object]
impl Purse {
    pub fn spend(&mut self, #[once] key: CallKey, amount: u64) -> Result<u64, &str> {
        self.runs += 1;
        assert!(amount != 13 || self.spent > 0);
        self.spent += Some(amount).filter(|it| *it <= 100).ok_or("too much")?;
        Ok(self.spent)
    }

    pub fn itself(&mut self, #[once] key: CallKey, _other: Option<Ref<Purse>>) -> Ref<Purse> {
        self.runs += 1;
        grano::this()
    }

    pub fn label(&mut self, #[once] key: CallKey, _marks: Vec<Option<u8>>, _colour: Option<u8>) {
        self.runs += 1;
    }

    pub fn card(&self) -> Ref<Card> {
        Ref::new(Card(grano::this()))
    }

    pub fn spell(&self, key: CallKey) -> String {
        key.to_string()
    }

    pub fn runs(&self) -> u64 {
        self.runs
    }
}

#[derive(Trace)]
struct Card(Ref<Purse>);

#[grano::object]
impl Card {
    pub fn spend(&self, key: CallKey, amount: u64) -> Forward<u64> {
        self.0.forward().spend(key, amount)
    }

    pub async fn look_and_spend(&self, key: CallKey, amount: u64) -> Result<u64> {
        self.0.runs().await?;
        self.0.spend(key, amount).await
    }

    pub fn spend_by_another(&self, key: CallKey, amount: u64) -> Reply<u64> {
        Reply::later(Ref::new(Card(self.0.clone())).look_and_spend(key, amount))
    }

    pub fn send(&self, key: CallKey) -> Result<()> {
        self.0.oneway().spend(key, 1)
    }

    pub async fn spend_in_a_task(&self, order: Order) -> Result<u64> {
        let (purse, Order::Spend { key }) = (self.0.clone(), order);
        Peer::current().unwrap().spawn(async move { purse.spend(key, 1).await }).await?
    }

    pub fn spend_on_a_thread(&self, key: CallKey) -> Reply<u64> {
        Reply::later(std::thread::scope(|threads| threads.spawn(|| self.0.spend(key, 1)).join().unwrap()))
    }
}

#[derive(Data)]
#[serde(tag = "kind")]
enum Order {
    Spend { key: CallKey },
}

/// Passes keys on from its saved state, in another caller's turn.
#[derive(Data)]
struct Tray {
    purse: SavedRef<Purse>,
    keys: Vec<CallKey>,
}

#[grano::object]
impl Tray {
    pub fn put(&mut self, key: CallKey) {
        self.keys.push(key);
    }

    pub fn post_all(&mut self) -> Result<()> {
        self.keys.drain(..).try_for_each(|key| self.purse.post().spend(key, 1).send())
    }
}

#[derive(Trace)]
struct Agent(Ref<Card>);

#[grano::object]
impl Agent {
    pub async fn pay_rent(&self) -> Result<u64> {
        self.0.look_and_spend(CallKey::new("rent"), 1).await
    }
}

struct Bank {
    network: Network,
    site: Site,
    node: Node,
    alice: Peer,
}

async fn start(network: &Network, site: &Site) -> Result<Node> {
    let card = async |host: Peer, key: String| host.load(&key).await.map(Card);
    let builder = site.builder().quotas(Quotas { keys_per_day: KEYS_PER_DAY, ..Quotas::default() });
    network
        .node(
            builder
                .saved::<Purse>()
                .allow_saved_refs::<Purse>()
                .saved::<Tray>()
                .saved::<Satchel>()
                .allow_saved_refs::<Satchel>()
                .saved::<Hall>()
                .restore_with(card),
        )
        .await
}

impl Bank {
    async fn new() -> Result<Self> {
        let (network, site) = (Network::new(), Site::new());
        let (node, alice) = (start(&network, &site).await?, network.peer().await);
        node.peer("carol").await?.create("purse", Purse::default()).await?;
        Ok(Self { network, site, node, alice })
    }

    async fn crash(&mut self) -> Result<()> {
        self.node.close().await;
        self.node = start(&self.network, &self.site).await?;
        Ok(())
    }

    async fn card(&self) -> Result<Ticket> {
        Ok(self.node.peer("carol").await?.mint::<Card>("purse").outright().await?.into_ticket())
    }

    async fn purse(&self) -> Ref<Purse> {
        self.node.peer("carol").await.unwrap().load("purse").await.unwrap()
    }

    async fn spend(&self, card: &Ticket, key: &str, amount: u64) -> Result<u64> {
        self.alice.open::<Card>(card).spend(CallKey::new(key), amount).await
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_get_the_first_result_before_its_commit_and_after_a_crash() -> Result<()> {
    let mut bank = Bank::new().await?;
    let ticket = bank.card().await?;
    for _ in 0..2 {
        let card = bank.alice.open::<Card>(&ticket).await?;
        let totals =
            try_join_all((0..2400).map(|call| card.spend(CallKey::new((call / 2 % 600).to_string()), 1)))
                .await?;
        assert!(totals.into_iter().eq((1..=600).chain(1..=600).flat_map(|total| [total; 2])));
        assert_eq!(card.spend(CallKey::new("large"), 101).await.unwrap_err().message(), "too much");
        assert_eq!(bank.purse().await.runs().await?, 601);
        bank.crash().await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_is_one_grants_for_one_message_and_for_thirty_days() -> Result<()> {
    let bank = Bank::new().await?;
    let (hers, his) = (bank.card().await?, bank.card().await?);
    assert_eq!((bank.spend(&hers, "rent", 5).await?, bank.spend(&his, "rent", 5).await?), (5, 10));
    for (key, amount) in [("rent", 6), ("", 5)] {
        assert_eq!(bank.spend(&hers, key, amount).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    for (days, total) in [(29, 5), (2, 15)] {
        bank.network.set_date(&bank.node, bank.network.date(&bank.node) + Duration::from_secs(days * 86_400));
        sleep(Duration::from_secs(130)).await;
        assert_eq!(bank.spend(&hers, "rent", 5).await?, total);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_is_its_callers_however_a_facet_passes_it_on() -> Result<()> {
    let bank = Bank::new().await?;
    let carol = bank.node.peer("carol").await?;
    let mint = || carol.mint::<Card>("purse");
    for (mint, total) in [mint(), mint(), mint().first_contact(), mint().first_contact()].into_iter().zip(1..)
    {
        let card = bank.alice.open::<Card>(mint.outright().await?.ticket());
        assert_eq!(card.look_and_spend(CallKey::new("rent"), 1).await?, total);
        assert_eq!(card.spend_by_another(CallKey::new("rent"), 1).await?, total);
        assert_eq!(card.spend(CallKey::new("rent"), 1).await?, total);
        card.send(CallKey::new("rent")).await?;
        assert_eq!(card.spend_in_a_task(Order::Spend { key: CallKey::new("rent") }).await?, total);
        assert_eq!(card.spend_on_a_thread(CallKey::new("rent")).await?, total);
        // Now she works for a share of her own, which the bank does not know.
        let (lent, _revoker) = bank.alice.host(Agent(card.await?)).revocable()?;
        assert_eq!(lent.pay_rent().await?, total);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_panic_leaves_its_key_unused_and_a_one_way_message_uses_it() -> Result<()> {
    let bank = Bank::new().await?;
    let purse = bank.purse().await;
    purse.spend(CallKey::new("unlucky"), 13).await.unwrap_err();
    purse.oneway().spend(CallKey::new("sent"), 1)?;
    assert_eq!(
        (purse.spend(CallKey::new("unlucky"), 13).await?, purse.spend(CallKey::new("sent"), 1).await?),
        (14, 1)
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_receipt_holds_a_reference_and_no_unsaved_object_has_one() -> Result<()> {
    let bank = Bank::new().await?;
    let purse = bank.purse().await;
    assert_eq!(
        purse.itself(CallKey::new("one"), Some(purse.clone())).await.unwrap_err().kind(),
        ErrorKind::Invalid
    );
    purse.itself(CallKey::new("one"), None).await?;
    assert!(purse.itself(CallKey::new("one"), None).await.unwrap_err().message().contains("has run"));
    assert_eq!(purse.runs().await?, 1);
    assert_eq!(
        bank.alice.host(Purse::default()).spend(CallKey::new("one"), 1).await.unwrap_err().kind(),
        ErrorKind::Invalid
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_retry_outlasts_a_lost_answer_and_never_says_that_such_a_call_did_not_run() -> Result<()> {
    for (is_revoked, expected) in [(false, Ok(5)), (true, Err(ErrorKind::OutcomeUnknown))] {
        let mut bank = Bank::new().await?;
        let (ticket, alice) = (bank.card().await?, bank.alice.clone());
        let mut first = Some(alice.open::<Card>(&ticket).await?);
        bank.network.mute(&bank.node, &alice);
        let card = || {
            first
                .take()
                .unwrap_or_else(|| alice.open::<Card>(&ticket).into_ref())
                .spend(CallKey::new("rent"), 5)
        };
        let trouble = async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(bank.purse().await.runs().await?, 1);
            if is_revoked {
                bank.node.peer("carol").await?.revoke(ticket.grant_id()).await?;
            }
            bank.crash().await.map(|()| bank.network.heal())
        };
        let (outcome, trouble) = tokio::join!(grano::retry(card), trouble);
        assert_eq!(trouble.and(outcome).map_err(|error| error.kind()), expected);
        assert_eq!(bank.purse().await.runs().await?, 1);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_holds_through_another_nodes_facet_and_after_its_tenant_has_joined_that_node() -> Result<()> {
    let (bank, site) = (Bank::new().await?, Site::new());
    let (carol, other) = (bank.node.peer("carol").await?, start(&bank.network, &site).await?);
    let (dave, ticket) =
        (other.peer("dave").await?, carol.mint::<Purse>("purse").outright().await?.into_ticket());
    let spend = async || {
        let card = dave.host(Card(dave.open(&ticket).await?));
        give(&dave, &card.revocable()?.0, &bank.alice).await?.spend(CallKey::new("rent"), 5).await
    };
    assert_eq!((spend().await?, spend().await?), (5, 5));
    for node in [&bank.node, &other] {
        node.set_fleet(Fleet { seeds: vec![bank.node.contact()], nodes: vec![other.contact()] });
    }
    bank.node.move_peer(&carol, other.key()).await?;
    assert_eq!(spend().await?, 5);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_stays_its_callers_in_saved_state_and_in_a_post() -> Result<()> {
    let mut bank = Bank::new().await?;
    let carol = bank.node.peer("carol").await?;
    carol.create("tray", Tray { purse: Ref::save(&bank.purse().await).await?, keys: Vec::new() }).await?;
    let grants = [carol.mint::<Tray>("tray").outright().await?, carol.mint::<Tray>("tray").outright().await?];
    for _ in 0..2 {
        for grant in &grants {
            grano::retry(|| bank.alice.open::<Tray>(grant.ticket()).put(CallKey::new("rent"))).await?;
        }
        bank.crash().await?;
    }
    grano::retry(|| bank.alice.open::<Tray>(grants[0].ticket()).post_all()).await?;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(bank.purse().await.runs().await?, 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_ticket_at_its_quota_of_keys_waits_for_the_next_day_and_no_other_does() -> Result<()> {
    let mut bank = Bank::new().await?;
    let (hers, his) = (bank.card().await?, bank.card().await?);
    let days = bank.network.date(&bank.node).duration_since(UNIX_EPOCH).unwrap().as_secs() / 86_400;
    let midnight = |day: u64| UNIX_EPOCH + Duration::from_secs((days + day) * 86_400);
    let direct = bank.node.peer("carol").await?.mint::<Purse>("purse").outright().await?.into_ticket();
    bank.network.set_date(&bank.node, midnight(1));
    let card = bank.alice.open::<Card>(&hers).await?;
    let keys = || (0..).map(|key: usize| CallKey::new(key.to_string()));
    let calls = join_all(keys().take(KEYS_PER_DAY + 5).map(|key| card.spend(key, 1))).await;
    assert_eq!(calls.iter().flatten().count(), KEYS_PER_DAY);

    bank.crash().await?;
    bank.network.set_date(&bank.node, midnight(1));
    assert_eq!(bank.spend(&hers, "rent", 1).await.unwrap_err().kind(), ErrorKind::Overloaded);
    assert_eq!(bank.spend(&hers, "0", 1).await?, 1);
    bank.spend(&his, "rent", 1).await?;
    bank.network.set_date(&bank.node, midnight(2));
    bank.spend(&hers, "rent", 1).await?;

    // A one-way message is not lost in silence.
    let purse = bank.alice.open::<Purse>(&direct).await?;
    try_join_all(keys().take(KEYS_PER_DAY).map(|key| purse.spend(key, 1))).await?;
    purse.oneway().spend(CallKey::new("rent"), 1)?;
    purse.runs().await.unwrap_err();
    Ok(())
}

#[derive(Data)]
struct Satchel(SavedRef<Purse>);

#[grano::object]
impl Satchel {
    pub fn purse(&self) -> Promise<Purse> {
        self.0.get()
    }

    pub fn spend(&self, key: CallKey) -> Forward<u64> {
        self.0.get().forward().spend(key, 1)
    }

    pub fn spend_by_a_call(&self, key: CallKey) -> Reply<u64> {
        Reply::later(self.0.get().spend(key, 1))
    }

    pub async fn invite(_: &This<Self>) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Self>("satchel").under(&grano::access()?).await?.into_ticket())
    }
}

impl Bank {
    /// Dave's node, and four tickets for his satchel. The last two are re-shares of the first.
    async fn satchel(&self, has_ticket: bool) -> Result<(Site, Node, Vec<Ticket>)> {
        let site = Site::new();
        let (carol, other) = (self.node.peer("carol").await?, start(&self.network, &site).await?);
        for node in [&self.node, &other] {
            node.set_fleet(Fleet { seeds: vec![self.node.contact()], nodes: vec![other.contact()] });
        }
        let dave = other.peer("dave").await?;
        let purse = match has_ticket {
            true => dave.open(carol.mint::<Purse>("purse").outright().await?.ticket()).await?,
            false => give(&carol, &self.purse().await, &dave).await?,
        };
        dave.create("satchel", Satchel(Ref::save(&purse).await?)).await?;
        let mut tickets = Vec::new();
        for _ in 0..2 {
            tickets.push(dave.mint::<Satchel>("satchel").outright().await?.into_ticket());
        }
        for _ in 0..2 {
            tickets.push(self.alice.open::<Satchel>(&tickets[0]).invite().await?);
        }
        Ok((site, other, tickets))
    }
}

#[tokio::test(start_paused = true)]
async fn a_folders_guests_have_their_own_keys_wherever_the_tenants_are() -> Result<()> {
    for has_ticket in [true, false] {
        let bank = Bank::new().await?;
        let (_site, other, tickets) = bank.satchel(has_ticket).await?;
        let pay_all = async || {
            for (ticket, total) in tickets.iter().zip(1..) {
                let pay = || bank.alice.open::<Satchel>(ticket).purse().spend(CallKey::new("rent"), 1);
                assert_eq!(grano::retry(pay).await, Ok(total));
            }
        };
        pay_all().await;
        pay_all().await;
        bank.node.move_peer(&bank.node.peer("carol").await?, other.key()).await?;
        pay_all().await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn another_tenants_facet_gives_one_key_however_it_passes_it_on() -> Result<()> {
    for has_ticket in [true, false] {
        let bank = Bank::new().await?;
        let (_site, other, tickets) = bank.satchel(has_ticket).await?;
        let pay_all = async || {
            for (ticket, total) in tickets.iter().zip(1..) {
                let (satchel, key) = (|| bank.alice.open::<Satchel>(ticket), CallKey::new("rent"));
                assert_eq!(grano::retry(|| satchel().spend(&key)).await, Ok(total));
                assert_eq!(satchel().spend_by_a_call(&key).await, Ok(total));
            }
        };
        pay_all().await;
        bank.node.move_peer(&bank.node.peer("carol").await?, other.key()).await?;
        pay_all().await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_with_no_ticket_cannot_spell_anothers_key() -> Result<()> {
    let bank = Bank::new().await?;
    let (carol, (_site, _other, guests)) = (bank.node.peer("carol").await?, bank.satchel(false).await?);
    let direct = bank.alice.open::<Purse>(carol.mint::<Purse>("purse").outright().await?.ticket()).await?;
    let mut totals = 1..;
    for hers in [direct, bank.alice.open::<Satchel>(&guests[0]).purse().await?] {
        for (mallory, key) in [(bank.network.peer().await, "rent"), (bank.node.transient_peer(), "tax")] {
            let spelt = CallKey::new(hers.spell(CallKey::new(key)).await?);
            let gift = give(&carol, &bank.purse().await, &mallory).await?;
            assert_eq!(gift.spend(spelt, 1).await.ok(), totals.next());
            assert_eq!(hers.spend(CallKey::new(key), 1).await.ok(), totals.next());
        }
    }
    Ok(())
}

/// Whoever has a facet's own ticket is that facet, for all that the host can tell.
#[tokio::test(start_paused = true)]
async fn only_a_holder_of_a_facets_own_ticket_can_spell_its_guests_keys() -> Result<()> {
    let bank = Bank::new().await?;
    let (carol, dave) = (bank.node.peer("carol").await?, bank.node.peer("dave").await?);
    let mint = async || carol.mint::<Purse>("purse").outright().await;
    let (facets, others) = (mint().await?, mint().await?);
    dave.create("satchel", Satchel(Ref::save(&dave.open(facets.ticket()).await?).await?)).await?;
    let guests = dave.mint::<Satchel>("satchel").outright().await?;
    let hers = bank.alice.open::<Satchel>(guests.ticket());
    assert_eq!(hers.spend_by_a_call(CallKey::new("rent")).await, Ok(1));

    let (spelt, mallory) = (CallKey::new(format!("{}/rent", guests.id())), bank.network.peer().await);
    assert_eq!(mallory.open::<Purse>(others.ticket()).spend(&spelt, 1).await, Ok(2));
    assert_eq!(mallory.open::<Purse>(facets.ticket()).spend(&spelt, 1).await, Ok(1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_retry_outlasts_an_outage_behind_two_facets_but_not_a_methods_own_error() -> Result<()> {
    let bank = Bank::new().await?;
    let ((_site, _other, tickets), bob) = (bank.satchel(true).await?, bank.network.peer().await);
    let hatch = give(&bob, &bob.host(Hatch(bob.open(&tickets[0]).await?)), &bank.alice).await?;
    bank.network.isolate(&bank.node);
    let (forwarded, called, ()) = tokio::join!(
        grano::retry(|| hatch.spend(CallKey::new("rent"))),
        grano::retry(|| hatch.spend_by_a_call(CallKey::new("tax"))),
        async {
            sleep(Duration::from_secs(300)).await;
            bank.network.heal();
        }
    );
    assert_eq!((forwarded, called.map_err(|error| error.kind())), (Ok(1), Err(ErrorKind::Failed)));
    Ok(())
}

#[derive(Trace)]
struct Hatch(Ref<Satchel>);

#[grano::object]
impl Hatch {
    pub fn spend(&self, key: CallKey) -> Forward<u64> {
        self.0.forward().spend(key)
    }

    pub async fn spend_by_a_call(&self, key: CallKey) -> Result<u64> {
        self.0.spend(key).await
    }
}

#[derive(Data)]
struct Hall(SavedRef<Satchel>);

#[grano::object]
impl Hall {
    pub fn satchel(&self) -> Promise<Satchel> {
        self.0.get()
    }

    pub fn spend(&self, key: CallKey) -> Forward<u64> {
        self.0.get().forward().spend(key)
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_holds_when_a_folder_between_two_of_its_hosts_objects_moves() -> Result<()> {
    for has_tickets in [true, false] {
        let bank = Bank::new().await?;
        let (_site, other, tickets) = bank.satchel(has_tickets).await?;
        let (carol, dave) = (bank.node.peer("carol").await?, other.peer("dave").await?);
        let satchel = match has_tickets {
            true => carol.open(&tickets[0]).await?,
            false => give(&dave, &dave.load("satchel").await?, &carol).await?,
        };
        carol.create("hall", Hall(Ref::save(&satchel).await?)).await?;
        let ticket = carol.mint::<Hall>("hall").outright().await?.into_ticket();
        let pay = async || {
            let hall = || bank.alice.open::<Hall>(&ticket);
            assert_eq!(grano::retry(|| hall().satchel().purse().spend(CallKey::new("rent"), 1)).await, Ok(1));
            assert_eq!(grano::retry(|| hall().spend(CallKey::new("tax"))).await, Ok(2));
            let by_card = || hall().satchel().purse().card().spend(CallKey::new("toll"), 1);
            assert_eq!(grano::retry(by_card).await, Ok(3));
        };
        pay().await;
        other.move_peer(&dave, bank.node.key()).await?;
        pay().await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repeat_may_leave_out_a_trailing_none() -> Result<()> {
    let bank = Bank::new().await?;
    let (purse, key) = (bank.purse().await, || Value::from("rent"));
    purse.label(CallKey::new("rent"), vec![None::<u8>], None::<u8>).await?;
    let any = purse.clone().cast::<Any>();
    any.call("label", &[key(), Value::List(vec![Value::Null])]).await?;
    let other = any.call("label", &[key(), Value::List(vec![]), Value::Null]).await;
    assert_eq!((other.unwrap_err().kind(), purse.runs().await?), (ErrorKind::Invalid, 1));
    Ok(())
}
