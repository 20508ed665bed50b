//! What the kernel does with one node's datagrams costs no other link anything.

use std::time::Duration;

use grano::{Bytes, Node};

use crate::machine::{firewall, kernel_count, on_own_machine, run, use_stock_buffers};
use crate::support::{Site, nobody_at};

#[test]
fn datagrams_that_await_arp_hold_up_no_others() {
    on_own_machine(async {
        // A subnet on which nobody else lives.
        run("ip link add name near type veth peer name far; ip address add 10.7.0.1/16 dev near");
        run("ip link set near up; ip link set far up");
        let alice = Site::at("0.0.0.0:7000", Node::builder().advertise("127.0.0.1:7000")).await?;
        let (carol, newcomer) = (Site::start().await?, Site::start().await?);
        let mirror = alice.mirror_at(&carol).await?;
        use_stock_buffers();

        let absent = |index| nobody_at([format!("10.7.{}.{}", 1 + index / 200, 1 + index % 200)]);
        let _dials: Vec<_> = (0..600).map(|index| alice.dial(&absent(index))).collect();
        for _ in 0..100 {
            mirror.echo(Bytes::new()).await?;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        alice.dial(&newcomer.node.contact()).await?;
        assert!(kernel_count("Udp", "SndbufErrors") > 0, "the buffer never filled");
        // The kernel lets only a socket with room send, so each refusal has to be its socket's last.
        assert!(kernel_count("Udp", "SndbufErrors") < kernel_count("Udp", "OutDatagrams") / 100);
        Ok(())
    });
}

#[test]
fn a_node_that_refuses_tcp_is_waited_for_unless_it_refuses_datagrams_too() {
    on_own_machine(async {
        let (alice, _silent) = (Site::start().await?, std::net::UdpSocket::bind("127.0.0.2:7000")?);
        let dial = |host: &str| alice.dial(&nobody_at([host.to_owned()]));
        let (silent, closed) = tokio::join!(dial("127.0.0.2"), dial("127.0.0.3"));
        assert!(silent.unwrap_err().message().contains("did not answer within a lease"));
        assert!(closed.unwrap_err().message().contains("refused"));
        Ok(())
    });
}

#[test]
fn a_first_dial_outlasts_a_short_time_with_no_route() {
    on_own_machine(async {
        let site = |port| async move {
            Site::at(&format!("0.0.0.0:{port}"), Node::builder().advertise(format!("127.0.0.1:{port}"))).await
        };
        let (alice, carol) = (site(7000).await?, site(7001).await?);
        // One address has no route, as when a cable is pulled. The other's says what a failed ARP look-up does.
        run("ip route add unreachable 10.7.0.3/32");
        let bob = site(7002).await?;
        let dials =
            [alice.dial(&carol.contact_at(&["10.7.0.2"])), bob.dial(&carol.contact_at(&["10.7.0.3"]))];
        tokio::time::sleep(Duration::from_millis(3700)).await;
        run("ip route del 10.7.0.3/32; ip address add 10.7.0.2/32 dev lo; ip address add 10.7.0.3/32 dev lo");
        futures_util::future::try_join_all(dials).await.map(drop)
    });
}

#[test]
fn a_route_that_refuses_a_write_does_not_end_segmentation_offload() {
    on_own_machine(async {
        run("ip link set lo mtu 1500; ip route add blackhole 10.7.0.2/32");
        let alice = Site::at("0.0.0.0:7000", Node::builder().advertise("127.0.0.1:7000")).await?;
        let carol = Site::start().await?;
        let mirror = alice.mirror_at(&carol).await?;
        alice.dial(&nobody_at(["10.7.0.2".to_owned()])).await.expect_err("there is no route");

        // The kernel counts one datagram for each write, however many it is cut into.
        mirror.echo(Bytes::from(vec![7; 20 << 20])).await?;
        let (writes, packets) = (kernel_count("Udp", "OutDatagrams"), alice.node.net_stats().packets_sent);
        assert!(writes < packets, "both nodes made {writes} writes, and Alice sent {packets} datagrams");
        Ok(())
    });
}

#[test]
fn a_node_dials_from_the_address_that_it_listens_on() {
    on_own_machine(async {
        run("for host in 1 2 3 4; do ip address add 10.7.0.$host/32 dev lo; done");
        // Left to itself, the kernel picks an address from which nothing passes.
        run("ip route replace local 10.7.0.2 dev lo src 10.7.0.1 table local");
        firewall("ip saddr 10.7.0.1 drop");
        let carol = Site::at("10.7.0.2:0", Node::builder()).await?;
        let alice = Site::at("10.7.0.3:0", Node::builder()).await?;
        alice.dial(&carol.node.contact()).await?;
        firewall("meta l4proto udp drop");
        Site::at("10.7.0.4:0", Node::builder()).await?.dial(&carol.node.contact()).await
    });
}

#[test]
fn a_node_whose_own_address_leads_nowhere_dials_from_another() {
    on_own_machine(async {
        run("for host in 1 2 3; do ip address add 10.7.0.$host/32 dev lo; done");
        run("ip route replace local 10.7.0.2 dev lo src 10.7.0.1 table local");
        firewall("ip saddr 10.7.0.3 drop");
        let carol = Site::at("10.7.0.2:0", Node::builder()).await?;
        Site::at("10.7.0.3:0", Node::builder()).await?.dial(&carol.node.contact()).await
    });
}

#[test]
fn a_first_dial_outlasts_a_firewall_that_calls_tcp_prohibited() {
    on_own_machine(async {
        let carol = Site::at("[::1]:7000", Node::builder()).await?;
        firewall("tcp dport 7000 reject with icmpx admin-prohibited; udp dport 7000 drop");
        let alice = Site::start().await?;
        let dial = alice.dial(&carol.node.contact());
        tokio::time::sleep(Duration::from_millis(3700)).await;
        run("nft flush ruleset");
        dial.await
    });
}

/// After a short outage the kernel may not send again for seconds, while heartbeats arrive as usual.
#[test]
fn a_tcp_connection_that_hears_and_is_not_heard_is_replaced_within_the_lease() {
    on_own_machine(async {
        run("echo 30000 30009 >/proc/sys/net/ipv4/ip_local_port_range");
        firewall("meta l4proto udp drop; tcp flags == syn tcp dport != 7000 drop");
        let (alice, carol) = (Site::start().await?, Site::at("127.0.0.1:7000", Node::builder()).await?);
        let mirror = alice.mirror_at(&carol).await?;
        mirror.echo(Bytes::new()).await?;

        // Bare acknowledgements still pass.
        firewall("tcp sport 30000-30009 ip length > 72 drop");
        run("echo 31000 31999 >/proc/sys/net/ipv4/ip_local_port_range");
        mirror.echo(Bytes::new()).await.map(drop)
    });
}

/// So it is on a path whose round trips have grown too long for a handshake.
#[test]
fn a_tcp_connection_that_is_not_heard_is_kept_while_no_other_opens() {
    on_own_machine(async {
        firewall("meta l4proto udp drop; tcp flags == syn tcp dport != 7000 drop");
        let (alice, carol) = (Site::start().await?, Site::at("127.0.0.1:7000", Node::builder()).await?);
        let mirror = alice.mirror_at(&carol).await?;
        mirror.echo(Bytes::new()).await?;

        firewall("tcp dport 7000 drop");
        let late = mirror.echo(Bytes::new());
        tokio::time::sleep(Duration::from_secs(4)).await;
        run(
            "nft 'flush chain inet wall in; add rule inet wall in meta l4proto udp drop; add rule inet wall in tcp flags == syn drop'",
        );
        late.await.map(drop)
    });
}

#[test]
fn a_backlog_of_small_calls_over_a_slow_tcp_path_outlives_its_lease() {
    on_own_machine(async {
        run("ip link set lo mtu 1500 gso_max_segs 1");
        run("tc qdisc add dev lo root tbf rate 64kbit burst 3000 limit 8000");
        firewall("meta l4proto udp drop");
        let (alice, carol) = (Site::start().await?, Site::start().await?);
        let mirror = alice.mirror_at(&carol).await?;
        (0..130).try_for_each(|_| mirror.oneway().echo(Bytes::from(vec![7; 1000])))?;
        mirror.echo(Bytes::new()).await.map(drop)
    });
}

#[test]
fn a_backlog_over_tcp_does_not_fill_a_deep_queue_until_its_own_lease_lapses() {
    on_own_machine(async {
        run("ip link set lo mtu 1500 gso_max_segs 1");
        run("tc qdisc add dev lo root tbf rate 256kbit burst 3000 limit 500000");
        firewall("meta l4proto udp drop");
        let (alice, carol) = (Site::start().await?, Site::start().await?);
        let mirror = alice.mirror_at(&carol).await?;
        (0..500).try_for_each(|_| mirror.oneway().echo(Bytes::from(vec![7; 1000])))?;
        mirror.echo(Bytes::new()).await.map(drop)
    });
}

/// So it does for a while when round trips grow to seconds.
#[test]
fn an_upload_over_tcp_outlives_a_path_that_slows_to_a_crawl() {
    on_own_machine(async {
        let shape =
            |verb, rate| run(&format!("tc qdisc {verb} dev lo root tbf rate {rate} burst 3000 limit 8000"));
        run("ip link set lo mtu 1500 gso_max_segs 1");
        shape("add", "2mbit");
        firewall("meta l4proto udp drop");
        let (alice, carol) = (Site::start().await?, Site::start().await?);
        let upload = alice.mirror_at(&carol).await?.echo(Bytes::from(vec![7; 2_000_000]));
        for (seconds, rate) in [(3, "64kbit"), (12, "100mbit")] {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            shape("change", rate);
        }
        upload.await.map(drop)
    });
}

#[test]
fn an_upload_over_a_slow_tcp_path_outlives_its_lease() {
    on_own_machine(async {
        run("ip link set lo mtu 1500 gso_max_segs 1");
        // Only what goes to Carol is slow: 16 kB/s, with a queue of 2 s.
        run(
            "tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 128kbit burst 3000",
        );
        run("tc qdisc add dev lo parent 1:1 bfifo limit 32000");
        run("tc filter add dev lo parent 1: u32 match ip dport 7000 0xffff flowid 1:1");
        firewall("meta l4proto udp drop; tcp flags == syn tcp dport != 7000 drop");
        let (alice, carol) = (Site::start().await?, Site::at("127.0.0.1:7000", Node::builder()).await?);
        alice.mirror_at(&carol).await?.echo(Bytes::from(vec![7; 300_000])).await.map(drop)
    });
}
