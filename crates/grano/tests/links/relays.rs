//! Nodes that nobody can dial, and their relays.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use grano::{Bytes, Contact, ErrorKind, Grant, Node, NodeBuilder, Peer, Ref, Relay, Result, Ticket};

use crate::machine::{firewall, on_own_machine, run};
use crate::nat::{build_internet, map_ports, start_at_home};
use crate::support::{Mirror, Site, case, nobody_at, secs};

struct Server {
    site: Site,
    operator: Peer,
    grant: Grant,
}

impl Server {
    async fn at(address: &str, quotas: &str) -> Result<Self> {
        let site = Site::at(address, Node::builder().temporary().serve_relays()).await?;
        let operator = site.node.peer("operator").await?;
        Ok(Self { grant: operator.mint::<Relay>(quotas).outright().await?, operator, site })
    }

    fn guest(&self) -> NodeBuilder {
        host().relay(self.grant.ticket())
    }
}

fn host() -> NodeBuilder {
    Node::builder().temporary().restore(|_| Ok(Mirror))
}

async fn ticket_of(site: &Site) -> Result<Ticket> {
    Ok(site.node.peer("owner").await?.mint::<Mirror>("it").first_contact().outright().await?.ticket().clone())
}

async fn attached(site: Site) -> Result<Site> {
    site.node.relayed().await.map(|()| site)
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[test]
fn nodes_behind_nats_hand_off_to_each_other_and_outlast_a_routers_restart() {
    on_own_machine(async {
        build_internet();
        let relay = Server::at("203.0.113.1:7000", "default").await?;
        let home = async |number| attached(start_at_home(number, relay.guest()).await?).await;
        let (alice, bob, carol) = (home(1).await?, home(2).await?, home(3).await?);
        assert_eq!(carol.node.contact().hints, ["via:203.0.113.1:7000"]);
        let bobs: Ref<Mirror> = alice.peer.open(&ticket_of(&bob).await?).await?;
        let carols: Ref<Mirror> = alice.peer.open(&ticket_of(&carol).await?).await?;
        bobs.visit(&carols).await?;
        carols.visit(&bobs).await?;
        assert_eq!(carol.node.stats().certificates_redeemed, 1);

        let large = Bytes::from_iter((0..3_000_000u32).map(|index| (index % 251) as u8));
        assert_eq!(carols.echo(&large).await?, large);
        (1..=3).for_each(|home| map_ports(home, 1));
        bobs.visit(&carols).await?;
        assert_eq!([&alice, &bob, &carol].map(|site| site.node.stats().links_broken), [0; 3]);
        Ok(())
    });
}

#[test]
fn without_a_relay_the_object_of_a_node_behind_nat_fails_and_says_why() {
    on_own_machine(async {
        build_internet();
        let carol = start_at_home(1, host()).await?;
        let bob = Site::at("203.0.113.1:7000", host()).await?;
        let error = bob.peer.open::<Mirror>(&ticket_of(&carol).await?).await.unwrap_err();
        assert!(
            error.kind() == ErrorKind::NotDelivered && error.message().contains("needs a relay"),
            "{error}"
        );
        Ok(())
    });
}

#[test]
fn losing_either_of_two_relays_breaks_nothing() {
    on_own_machine(async {
        build_internet();
        let first = Server::at("203.0.113.1:7000", "default").await?;
        let second = Server::at("203.0.113.2:7000", "default").await?;
        let carol = start_at_home(1, first.guest().relay(second.grant.ticket())).await?;
        let guests = |relay: &Server| relay.site.node.net_stats().relay_guests;
        let bob = start_at_home(2, host()).await?;
        until(|| guests(&first) + guests(&second) == 2).await;
        let mirror: Ref<Mirror> = bob.peer.open(&ticket_of(&carol).await?).await?;
        for lost in [&first, &second] {
            let address = lost.site.node.local_addr().ip();
            firewall(&format!("ip daddr {address} drop"));
            let mut longest = Duration::ZERO;
            while guests(lost) > 0 {
                let began = Instant::now();
                assert_eq!(mirror.echo(Bytes::from("hello")).await?, "hello");
                longest = longest.max(began.elapsed());
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            println!("without {address}, the longest call took {longest:?}");
            run("nft flush ruleset");
            until(|| guests(lost) == 1).await;
        }
        assert_eq!(bob.node.stats().links_broken, 0);
        Ok(())
    });
}

#[test]
fn a_relay_that_first_met_its_guest_through_another_comes_to_serve_it() {
    on_own_machine(async {
        build_internet();
        let first = Server::at("203.0.113.1:7000", "default").await?;
        let second = Server::at("203.0.113.2:7000", "default").await?;
        firewall("ip saddr 192.0.2.1 ip daddr 203.0.113.2 drop");
        let carol = attached(start_at_home(1, first.guest().relay(second.grant.ticket())).await?).await?;
        second.site.dial(&carol.node.contact()).await?;
        until(|| second.site.node.net_stats().relay_guests == 1).await;
        run("nft flush ruleset");

        let bob = start_at_home(2, host()).await?;
        let through_second = Contact { key: carol.node.key(), hints: vec!["via:203.0.113.2:7000".into()] };
        while bob.dial(&through_second).await.is_err() {}
        Ok(())
    });
}

#[test]
fn a_guest_goes_when_its_ticket_expires() {
    case(async {
        let relay = Server::at("127.0.0.1:0", "default").await?;
        let grant =
            relay.operator.mint::<Relay>("default").first_contact().expires_in(secs(10)).outright().await?;
        let carol = attached(Site::at("127.0.0.1:0", host().relay(grant.ticket())).await?).await?;
        while carol.node.relayed().await.is_ok() {
            tokio::time::sleep(secs(1)).await;
        }
        let error = Site::start().await?.dial(&carol.node.contact()).await.unwrap_err();
        assert!(error.message().contains("attached to none of its relays"), "{error}");
        Ok(())
    });
}

#[test]
fn nothing_is_forwarded_once_the_ticket_is_revoked() {
    on_own_machine(async {
        build_internet();
        let relay = Server::at("203.0.113.1:7000", "default").await?;
        let carol = attached(start_at_home(1, relay.guest()).await?).await?;
        let (bob, dave) = (start_at_home(2, host()).await?, start_at_home(3, host()).await?);
        let mirror: Ref<Mirror> = bob.peer.open(&ticket_of(&carol).await?).await?;
        relay.operator.revoke(relay.grant.id()).await?;

        let (old, new) = tokio::join!(mirror.echo(Bytes::new()), dave.dial(&carol.node.contact()));
        assert!(old.unwrap_err().is_broken());
        let new = new.unwrap_err();
        assert!(new.message().contains("attached to none of its relays"), "{new}");
        assert_eq!(carol.node.relayed().await.unwrap_err().kind(), ErrorKind::Refused);
        assert_eq!(relay.site.node.net_stats().relay_guests, 0);
        Ok(())
    });
}

#[test]
fn a_full_ticket_admits_a_guest_once_another_has_left() {
    case(async {
        let relay = Server::at("127.0.0.1:0", "guests=1").await?;
        let first = attached(Site::at("127.0.0.1:0", relay.guest()).await?).await?;
        let second = Site::at("127.0.0.1:0", relay.guest()).await?;
        let error = second.node.relayed().await.unwrap_err();
        assert!(error.message().contains("guests=1"), "{error}");

        let other = relay.operator.mint::<Relay>("guests=1").outright().await?;
        Node::builder().relay(other.ticket()).start().await?.relayed().await?;
        first.node.shutdown().await;
        while second.node.relayed().await.is_err() {
            tokio::time::sleep(secs(1)).await;
        }
        Site::start().await?.dial(&second.node.contact()).await
    });
}

struct Tally(Arc<AtomicUsize>);

#[grano::object]
impl Tally {
    pub fn add(&self, _padding: Bytes) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[test]
fn a_guest_that_stops_stays_attached_for_as_long_as_it_delivers() {
    on_own_machine(async {
        build_internet();
        let relay = Server::at("203.0.113.1:7000", "bytes_per_second=200000").await?;
        // Her link to the relay is empty during the stop, and must not end as idle.
        let config = grano::Config { idle_link: secs(1), ..Default::default() };
        let alice = attached(start_at_home(1, relay.guest().config(config)).await?).await?;
        let (carol, count) = (start_at_home(2, host()).await?, Arc::<AtomicUsize>::default());
        carol.dial(&alice.node.contact()).await?;
        let tally =
            grano::testing::give(&carol.peer, &carol.peer.host(Tally(count.clone())), &alice.peer).await?;
        // These take 15 s, and a relay keeps a guest for only 10 s after its link has ended.
        (0..75).try_for_each(|_| tally.oneway().add(Bytes::from(vec![0; 40_000])))?;
        let unfinished = alice.node.shutdown().await;
        assert_eq!((count.load(SeqCst), unfinished.len()), (75, 0));
        Ok(())
    });
}

#[test]
fn a_guest_that_stops_delivers_what_it_has_sent_and_says_goodbye() {
    case(async {
        let (relay, count) = (Server::at("127.0.0.1:0", "default").await?, Arc::<AtomicUsize>::default());
        let guest = async || attached(Site::at("127.0.0.1:0", relay.guest()).await?).await;
        let (alice, carol) = (guest().await?, guest().await?);
        let tally =
            grano::testing::give(&carol.peer, &carol.peer.host(Tally(count.clone())), &alice.peer).await?;
        let mirror = carol.mirror_at(&alice).await?;
        (0..1000).try_for_each(|_| tally.oneway().add(Bytes::from(vec![0; 1000])))?;
        alice.node.shutdown().await;
        assert_eq!(count.load(SeqCst), 1000);
        let why = mirror.broken().await;
        assert!(!why.message().contains("silent"), "{why}");
        Ok(())
    });
}

#[test]
fn a_relay_dials_only_for_its_guests_and_only_where_its_policy_allows() {
    on_own_machine(async {
        build_internet();
        run("ip address add 10.7.0.1/32 dev lo");
        let relay = Server::at("203.0.113.1:7000", "default").await?;
        let guest = attached(Site::at("203.0.113.2:0", relay.guest()).await?).await?;
        let dial = async |site: &Site, hint: &str| {
            let relay = site.peer.open::<Relay>(relay.grant.ticket()).await?;
            relay.dial(guest.node.key().0, vec![hint.to_owned()]).await
        };
        assert_eq!(dial(&guest, "203.0.113.3:7000").await?.len(), 1);
        for inside in ["10.7.0.1:7000", "127.0.0.1:7000", "localhost:7000", "[::ffff:10.7.0.1]:7000"] {
            let error = dial(&guest, inside).await.unwrap_err();
            assert!(error.message().contains("dial policy"), "{inside}: {error}");
        }
        let error = dial(&Site::at("203.0.113.2:0", host()).await?, "203.0.113.3:7000").await.unwrap_err();
        assert!(error.message().contains("only a relay's guests"), "{error}");
        Ok(())
    });
}

#[test]
fn a_guest_whose_udp_is_blocked_is_told_so_until_it_can_be_reached() {
    on_own_machine(async {
        build_internet();
        let relay = Server::at("203.0.113.1:7000", "default").await?;
        firewall("ip saddr 192.0.2.1 meta l4proto udp drop");
        let carol = start_at_home(1, relay.guest()).await?;
        let error = carol.node.relayed().await.unwrap_err();
        assert!(error.message().contains("UDP"), "{error}");

        run("nft flush ruleset");
        while carol.node.relayed().await.is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        start_at_home(2, host()).await?.dial(&carol.node.contact()).await
    });
}

#[test]
fn so_is_one_whose_udp_is_blocked_after_it_has_attached() {
    on_own_machine(async {
        build_internet();
        let relay = Server::at("203.0.113.1:7000", "default").await?;
        let carol = attached(start_at_home(1, relay.guest()).await?).await?;
        firewall("ip saddr 192.0.2.1 meta l4proto udp drop");
        until(|| carol.node.relay_trouble().is_some_and(|error| error.message().contains("UDP"))).await;
        run("nft flush ruleset");
        until(|| carol.node.relay_trouble().is_none()).await;
        start_at_home(2, host()).await?.dial(&carol.node.contact()).await
    });
}

#[test]
fn the_error_for_an_absent_guest_names_its_relays_beside_its_own_address() {
    on_own_machine(async {
        let _relay = Server::at("127.0.0.1:7000", "default").await?;
        let absent = nobody_at(["127.0.0.2".into(), "via:127.0.0.1".into()]);
        let error = Site::start().await?.dial(&absent).await.unwrap_err();
        let says = |words| error.message().contains(words);
        assert!(says("attached to none of its relays") && says("127.0.0.2:7000"), "{error}");
        Ok(())
    });
}

#[test]
fn a_relayed_link_moves_among_the_workers_at_both_ends() {
    case(async {
        let relay = Server::at("127.0.0.1:0", "default").await?;
        let restless = async |builder: NodeBuilder| {
            let node =
                builder.threads(4).net(|net| net.has_restless_workers = true).listen("127.0.0.1:0").await?;
            Result::<_>::Ok(Site { peer: node.transient_peer(), node })
        };
        let (alice, carol) = (restless(host()).await?, attached(restless(relay.guest()).await?).await?);
        let mirror: Ref<Mirror> = alice.peer.open(&ticket_of(&carol).await?).await?;
        let data = Bytes::from(vec![7; 3000]);
        // Alice has no other link.
        while [&alice, &carol].iter().any(|site| site.node.net_stats().links_moved < 20) {
            assert_eq!(mirror.echo(&data).await?, data);
        }
        assert!(relay.site.node.net_stats().relay_bytes > 6000);
        Ok(())
    });
}
