//! Real sockets in real namespaces. Only lower bounds on time are asserted, so load cannot fail them.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::{Duration, Instant};

use super::spec::{Bottleneck, Nat};
use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

fn spec(nodes: usize) -> Spec {
    Spec { nodes, rtt_ms: vec![vec![0.0]], ..Spec::default() }
}

fn datagram_sockets(network: &Network, nodes: usize) -> Vec<UdpSocket> {
    let bind = |node| {
        let socket = UdpSocket::bind((network.ip(node), 0)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Ok(socket)
    };
    (0..nodes).map(|node| network.on(node, || bind(node)).unwrap()).collect()
}

fn dropped(stats: &Stats) -> u64 {
    stats.cut + stats.lost + stats.too_big + stats.filtered + stats.queue_full
}

fn arrives(network: &Network, from: &UdpSocket, to: &UdpSocket) -> bool {
    carry(network, from, b"x", to.local_addr().unwrap()) && to.recv(&mut [0]).unwrap() == 1
}

/// Sends one datagram and waits until the relay has delivered it, or not.
fn carry(network: &Network, from: &UdpSocket, datagram: &[u8], to: SocketAddr) -> bool {
    let before = network.stats();
    from.send_to(datagram, to).unwrap();
    decided(network, &before, 1).packets > before.packets
}

/// Waits until the relay has delivered or dropped `count` more packets.
fn decided(network: &Network, before: &Stats, count: u64) -> Stats {
    let start = Instant::now();
    while start.elapsed() < PATIENCE {
        let now = network.stats();
        if now.packets + dropped(&now) >= before.packets + dropped(before) + count {
            return now;
        }
        thread::yield_now();
    }
    panic!("the relay never saw the datagram");
}

fn set_option(socket: &UdpSocket, level: i32, name: i32, value: i32) {
    // SAFETY: every option set here is an `int`, which outlives the call.
    assert_eq!(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) }, 0);
}

/// The most that fits a 1,500-byte packet.
const FULL: usize = 1472;

/// Sends 20 full datagrams in one call, each filled with its number.
fn send_train(from: &UdpSocket, to: &UdpSocket) {
    set_option(from, libc::SOL_UDP, libc::UDP_SEGMENT, FULL as i32);
    let train: Vec<u8> = (0..20).flat_map(|number| [number; FULL]).collect();
    from.send_to(&train, to.local_addr().unwrap()).unwrap();
}

fn numbers_received(socket: &UdpSocket, count: u64) -> Vec<u8> {
    let receive = |_| {
        let mut datagram = [0; 2 * FULL];
        let length = socket.recv(&mut datagram).unwrap();
        assert!(datagram[..length] == [datagram[0]; FULL]);
        datagram[0]
    };
    (0..count).map(receive).collect()
}

/// Sends `length` bytes from node 0 to node 1 over TCP and checks every one.
fn transfer(network: &Network, length: usize) {
    let listener = network.on(1, || TcpListener::bind((network.ip(1), 0))).unwrap();
    let mut sender = network.on(0, || TcpStream::connect(listener.local_addr()?)).unwrap();
    let sent: Vec<u8> = (0..length).map(|_| fastrand::u8(..)).collect();
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| listener.accept().unwrap().0.read_to_end(&mut received).unwrap());
        sender.write_all(&sent).unwrap();
        drop(sender);
    });
    assert!(sent == received);
}

#[test]
fn a_workload_without_conditions_gets_plain_loopback() {
    let network = Network::start(&spec(3)).unwrap();
    assert!(network.relay.is_none());
    transfer(&network, 1000);
}

#[test]
fn the_kernel_counts_both_protocols_and_bare_acknowledgements() {
    with_namespaces(|| {
        for cuts in [false, true] {
            let network = Network::start(&Spec { cuts, ..spec(2) }).unwrap();
            let sockets = datagram_sockets(&network, 2);
            for _ in 0..10 {
                sockets[0].send_to(b"x", sockets[1].local_addr().unwrap()).unwrap();
                sockets[1].recv(&mut [0]).unwrap();
            }
            transfer(&network, 1);
            // Opening takes three segments and closing at least one more, beside the one with data.
            let sent = network.traffic().unwrap();
            assert!(sent.udp_sends == 10.0 && sent.tcp_segments >= 5.0 && sent.packets >= 14.0, "{sent:?}");
            assert!(sent.packets < 100.0, "{sent:?}");
        }
    });
}

#[test]
fn a_bad_round_trip_names_its_key() {
    let error = Network::start(&Spec { rtt_ms: vec![vec![-1.0]], ..spec(2) }).err().unwrap();
    assert!(error.to_string().contains("rtt_ms"));
}

#[test]
fn packets_take_half_the_round_trip_between_their_sites() {
    with_namespaces(|| {
        let network =
            Network::start(&Spec { rtt_ms: vec![vec![20.0, 4000.0], vec![4000.0, 0.0]], ..spec(3) }).unwrap();
        let sockets = datagram_sockets(&network, 3);
        let start = Instant::now();
        sockets[1].send_to(b"far", sockets[0].local_addr().unwrap()).unwrap();
        sockets[2].send_to(b"near", sockets[0].local_addr().unwrap()).unwrap();
        for (text, one_way_ms) in [("near", 10), ("far", 2000)] {
            assert_eq!(sockets[0].recv(&mut [0; 8]).unwrap(), text.len());
            assert!(start.elapsed() >= Duration::from_millis(one_way_ms));
        }
    });
}

#[test]
fn cuts_overlap_and_heal() {
    with_namespaces(|| {
        let network = Network::start(&Spec { cuts: true, ..spec(3) }).unwrap();
        let sockets = datagram_sockets(&network, 3);
        let paths = || {
            [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2)]
                .map(|(from, to)| arrives(&network, &sockets[from], &sockets[to]))
        };
        let partition = network.partition(&[0, 1]);
        assert_eq!(paths(), [true, true, false, false, false]);
        let mute = network.mute(&[0]);
        assert_eq!(paths(), [false, true, false, false, false]);
        drop(partition);
        assert_eq!(paths(), [false, true, false, true, true]);
        drop(mute);
        assert_eq!(paths(), [true; 5]);
    });
}

#[test]
fn loss_begins_when_asked_and_takes_its_share() {
    with_namespaces(|| {
        let network = Network::start(&Spec { loss_percent: 25.0, ..spec(2) }).unwrap();
        let sockets = datagram_sockets(&network, 2);
        let lost_of = |count| (0..count).filter(|_| !arrives(&network, &sockets[0], &sockets[1])).count();
        assert_eq!(lost_of(50), 0);
        network.begin_load();
        assert!((60..140).contains(&lost_of(400)));
    });
}

#[test]
fn tcp_recovers_from_the_loss_of_single_small_packets() {
    with_namespaces(|| {
        let network = Network::start(&Spec { loss_percent: 2.0, ..spec(2) }).unwrap();
        network.begin_load();
        transfer(&network, 3_000_000);
        let stats = network.stats();
        assert!(stats.lost > 0 && stats.packets >= 3_000_000 / 1500, "{stats:?}");
        assert_eq!(stats.overflowed, 0);
    });
}

#[test]
fn without_loss_segments_travel_together() {
    with_namespaces(|| {
        let network = Network::start(&Spec { rtt_ms: vec![vec![1.0]], ..spec(2) }).unwrap();
        transfer(&network, 20_000_000);
        let stats = network.stats();
        assert!(stats.bytes >= 20_000_000 && stats.packets < 20_000_000 / 1500, "{stats:?}");
    });
}

#[test]
fn a_train_of_datagrams_arrives_as_its_datagrams() {
    with_namespaces(|| {
        let network = Network::start(&Spec { rtt_ms: vec![vec![1.0]], ..spec(2) }).unwrap();
        let sockets = datagram_sockets(&network, 2);
        send_train(&sockets[0], &sockets[1]);
        assert_eq!(numbers_received(&sockets[1], 20), Vec::from_iter(0..20));
    });
}

#[test]
fn loss_takes_single_datagrams_out_of_a_train() {
    with_namespaces(|| {
        let network = Network::start(&Spec { loss_percent: 50.0, ..spec(2) }).unwrap();
        let sockets = datagram_sockets(&network, 2);
        network.begin_load();
        send_train(&sockets[0], &sockets[1]);
        let stats = decided(&network, &Stats::default(), 20);
        assert!(stats.lost > 0 && stats.packets > 0 && stats.bytes == stats.packets * 1500, "{stats:?}");
        assert!(numbers_received(&sockets[1], stats.packets).is_sorted_by(|a, b| a < b));
    });
}

#[test]
fn a_datagram_that_must_not_be_fragmented_is_limited_by_the_device() {
    with_namespaces(|| {
        for loss_percent in [0.0, 1.0] {
            let network = Network::start(&Spec { loss_percent, cuts: true, ..spec(2) }).unwrap();
            let sockets = datagram_sockets(&network, 2);
            let to = sockets[1].local_addr().unwrap();
            set_option(&sockets[0], libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE);
            assert!(carry(&network, &sockets[0], &[7; FULL], to));
            assert_eq!(numbers_received(&sockets[1], 1), [7]);
            let refusal = sockets[0].send_to(&[0; FULL + 1], to).unwrap_err();
            assert_eq!(refusal.raw_os_error(), Some(libc::EMSGSIZE));
        }
    });
}

#[test]
fn a_narrow_path_swallows_large_datagrams_and_still_carries_tcp() {
    with_namespaces(|| {
        let network = Network::start(&Spec { path_mtu: Some(1280), ..spec(2) }).unwrap();
        let sockets = datagram_sockets(&network, 2);
        let fits = |length| carry(&network, &sockets[0], &vec![0; length], sockets[1].local_addr().unwrap());
        assert_eq!([1252, 1253, FULL].map(fits), [true, false, false]);
        transfer(&network, 1_000_000);
        assert_eq!(network.stats().too_big, 2);
    });
}

#[test]
fn a_firewall_passes_only_tcp_from_its_time_on() {
    with_namespaces(|| {
        let network =
            Network::start(&Spec { tcp_only: vec![1], path_change_s: Some(0.0), ..spec(3) }).unwrap();
        let sockets = datagram_sockets(&network, 3);
        let paths =
            || [(0, 1), (1, 0), (0, 2)].map(|(from, to)| arrives(&network, &sockets[from], &sockets[to]));
        assert_eq!(paths(), [true; 3]);
        network.begin_load();
        assert_eq!(paths(), [false, false, true]);
        transfer(&network, 100_000);
    });
}

#[test]
fn a_nat_changes_ports_but_the_listening_one_stays_reachable() {
    with_namespaces(|| {
        let nat = Some(Nat { nodes: vec![0], every_s: 0.05 });
        let network = Network::start(&Spec { nat, ..spec(2) }).unwrap();
        let [inside, outside] = &datagram_sockets(&network, 2)[..] else { unreachable!() };
        let seen_as = || {
            assert!(carry(&network, inside, b"x", outside.local_addr().unwrap()));
            outside.recv_from(&mut [0]).unwrap().1
        };
        let first = seen_as();
        assert_ne!(first, inside.local_addr().unwrap());
        assert!(carry(&network, outside, b"x", first) && inside.recv(&mut [0]).unwrap() == 1);
        network.begin_load();
        thread::sleep(Duration::from_millis(60));
        assert_ne!(seen_as(), first);
        assert!(!carry(&network, outside, b"x", first));
        assert!(arrives(&network, outside, inside));
        transfer(&network, 100_000);
    });
}

#[test]
fn a_bottleneck_limits_tcp_to_its_rate() {
    with_namespaces(|| {
        let bottleneck = Some(Bottleneck { mbit_per_s: 10.0, queue_ms: 20.0 });
        let network = Network::start(&Spec { bottleneck, ..spec(2) }).unwrap();
        network.begin_load();
        let start = Instant::now();
        transfer(&network, 1_250_000);
        assert!(start.elapsed() >= Duration::from_secs(1));
    });
}

#[test]
fn an_attached_process_sees_only_its_own_devices() {
    with_namespaces(|| {
        let network = Network::start(&Spec { cuts: true, ..spec(2) }).unwrap();
        let mut command = Command::new("cat");
        network.attach(1, command.arg("/proc/net/fib_trie"));
        let routes = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(routes.contains("127.64.0.2") && !routes.contains("127.64.0.1"), "{routes}");
    });
}
