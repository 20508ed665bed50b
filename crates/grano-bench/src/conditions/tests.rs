//! Real sockets in real namespaces. Only lower bounds on time are asserted, so load cannot fail them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

fn spec(nodes: usize) -> Spec {
    Spec { nodes, rtt_ms: vec![vec![0.0]], ..Spec::default() }
}

/// Runs `work` as `node`. A socket stays in the namespace in which it was made.
fn on<T: Send>(network: &Network, node: usize, work: impl FnOnce() -> T + Send) -> T {
    let namespace = network.relay.as_ref().unwrap().namespace(node);
    thread::scope(|scope| scope.spawn(|| namespace.enter().map(|()| work())).join().unwrap().unwrap())
}

fn datagram_sockets(network: &Network, nodes: usize) -> Vec<UdpSocket> {
    let bind = |node| {
        let socket = UdpSocket::bind((network.ip(node), 0)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    };
    (0..nodes).map(|node| on(network, node, || bind(node))).collect()
}

/// Sends one datagram and waits until the relay has decided what becomes of it.
fn arrives(network: &Network, from: &UdpSocket, to: &UdpSocket) -> bool {
    let (before, start) = (network.stats(), Instant::now());
    from.send_to(b"x", to.local_addr().unwrap()).unwrap();
    while start.elapsed() < PATIENCE {
        let now = network.stats();
        if now.packets > before.packets {
            return to.recv(&mut [0]).unwrap() == 1;
        }
        if now.cut + now.lost > before.cut + before.lost {
            return false;
        }
        thread::yield_now();
    }
    panic!("the relay never saw the datagram");
}

/// Sends `length` bytes from node 0 to node 1 over TCP and checks every one.
fn transfer(network: &Network, length: usize) {
    let listener = on(network, 1, || TcpListener::bind((network.ip(1), 0)).unwrap());
    let mut sender = on(network, 0, || TcpStream::connect(listener.local_addr().unwrap()).unwrap());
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
    let listener = TcpListener::bind((network.ip(2), 0)).unwrap();
    TcpStream::connect(listener.local_addr().unwrap()).unwrap();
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
        network.start_loss();
        assert!((60..140).contains(&lost_of(400)));
    });
}

#[test]
fn tcp_recovers_from_the_loss_of_single_small_packets() {
    with_namespaces(|| {
        let network = Network::start(&Spec { loss_percent: 2.0, ..spec(2) }).unwrap();
        network.start_loss();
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
fn an_attached_process_sees_only_its_own_devices() {
    with_namespaces(|| {
        let network = Network::start(&Spec { cuts: true, ..spec(2) }).unwrap();
        let mut command = Command::new("cat");
        network.attach(1, command.arg("/proc/net/fib_trie"));
        let routes = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(routes.contains("127.64.0.2") && !routes.contains("127.64.0.1"), "{routes}");
    });
}
