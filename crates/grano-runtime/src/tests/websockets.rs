//! A node behind a stand-in for a browser, which passes another node's datagrams on over WebSocket.

use futures_util::{SinkExt, StreamExt};
use grano_transport::NodeName;
use grano_vat::{Config, Contact, WorkerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio_tungstenite::WebSocketStream;
use tungstenite::Message;
use tungstenite::protocol::frame::coding::CloseCode;

use super::crew::{call_until, restless, watch};
use super::support::{Node, echo, new_key};
use crate::{DialPolicy, NetConfig};

async fn connect(address: std::net::SocketAddr) -> WebSocketStream<TcpStream> {
    open(address, &format!("ws://{address}/any/path")).await.unwrap()
}

async fn open(address: std::net::SocketAddr, url: &str) -> tungstenite::Result<WebSocketStream<TcpStream>> {
    let stream = TcpStream::connect(address).await.unwrap();
    Ok(tokio_tungstenite::client_async(url, stream).await?.0)
}

fn url_of(node: &Contact) -> String {
    NodeName::of(node.key).add_to("ws://127.0.0.1/grano")
}

/// A node that can be reached only over WebSocket. Each message to the sender replaces the connection.
async fn behind_websocket() -> (Node, mpsc::Sender<()>) {
    behind(NetConfig::default(), Config::default(), None).await
}

/// Its WebSockets come by way of any `other` node, which is told where it is.
async fn behind(net: NetConfig, config: Config, other: Option<&Node>) -> (Node, mpsc::Sender<()>) {
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let advertise = vec!["wss://127.0.0.1:1/passed-over".into(), udp.local_addr().unwrap().to_string()];
    let node =
        Node::keyed(NetConfig { advertise, dial_policy: DialPolicy::PublicOnly, ..net }, config, new_key());
    let contact = Contact { key: node.contact().key, hints: vec![node.driver.local_addr().to_string()] };
    let (address, url, (cut, mut cuts)) =
        (other.unwrap_or(&node).driver.local_addr(), url_of(&contact), mpsc::channel(1));
    other.inspect(|other| other.driver.trusting()(contact));
    let connect = move || {
        let url = url.clone();
        async move { open(address, &url).await.unwrap() }
    };
    tokio::spawn(async move {
        let (mut web, mut buffer, mut caller) = (connect().await, vec![0; 1 << 16], None);
        loop {
            tokio::select! {
                Ok((length, from)) = udp.recv_from(&mut buffer) => {
                    caller = Some(from);
                    let _ = web.send(Message::binary(buffer[..length].to_vec())).await;
                }
                Some(Ok(message)) = web.next() => {
                    assert!(message.len() <= 9000, "it would hold a slow line up");
                    let _ = udp.send_to(&message.into_data(), caller.unwrap()).await;
                }
                Some(()) = cuts.recv() => web = connect().await,
            }
        }
    });
    (node, cut)
}

#[tokio::test]
async fn calls_of_any_size_arrive_in_order_and_outlast_their_connection() {
    calls_outlast_connections(behind_websocket().await).await;
}

#[tokio::test]
async fn so_do_those_that_another_node_of_the_fleet_passes_on() {
    let other = Node::start();
    calls_outlast_connections(behind(NetConfig::default(), Config::default(), Some(&other)).await).await;
    assert_eq!(other.driver.stats().handshakes, 0);
}

#[tokio::test]
async fn a_request_for_a_node_that_is_down_gets_502() {
    let (node, down) = (Node::start(), Node::start());
    let contact = down.contact();
    drop(down);
    node.driver.trusting()(contact.clone());
    let refusal = open(node.driver.local_addr(), &url_of(&contact)).await.unwrap_err();
    assert!(matches!(&refusal, tungstenite::Error::Http(response) if response.status() == 502), "{refusal}");
}

#[tokio::test]
async fn a_websocket_moves_among_the_workers_with_its_link() {
    let (alice, (carol, cut)) = (Node::start(), behind(restless(), Config::default(), None).await);
    let (workers, root) = (watch(&carol), alice.reach(&carol));
    for _ in 0..3 {
        call_until(&root, || workers.lock().len() == 4).await;
        workers.lock().clear();
        cut.send(()).await.unwrap();
    }
}

#[tokio::test]
async fn so_does_one_of_a_crowd_and_it_can_be_replaced_there() {
    let net = NetConfig { threads: 2, has_restless_workers: false, ..NetConfig::default() };
    let (carol, cut) = behind(net, Config { eager_links: 0, ..Config::default() }, None).await;
    let (workers, alice) = (watch(&carol), Node::start());
    let root = alice.reach(&carol);
    for round in 1..3 {
        call_until(&root, || carol.driver.stats().links_moved >= round).await;
        workers.lock().clear();
        call_until(&root, || workers.lock().contains(&WorkerId(1))).await;
        cut.send(()).await.unwrap();
    }
}

async fn calls_outlast_connections((carol, cut): (Node, mpsc::Sender<()>)) {
    let alice = Node::start();
    let root = alice.reach(&carol);
    for round in 0..3 {
        let calls = [0, 1, 5000, 900_000].map(|length| echo(&root, &vec![7; length]));
        cut.send(()).await.unwrap();
        for (index, call) in (0..).zip(calls) {
            assert_eq!(call.await, Ok(round * 4 + index));
        }
    }
    assert_eq!(carol.driver.stats().tcp_connections, 0);
}

#[tokio::test]
async fn a_plain_request_or_an_oversized_message_ends_only_its_own_connection() {
    let (alice, (carol, _cut)) = (Node::start(), behind_websocket().await);
    let (root, address) = (alice.reach(&carol), carol.driver.local_addr());
    assert_eq!(echo(&root, b"").await, Ok(0));

    let mut plain = TcpStream::connect(address).await.unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    let mut oversized = connect(address).await;
    let _ = oversized.send(Message::binary(vec![0; 65 << 10])).await;
    let ends = async {
        let mut response = String::new();
        plain.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 426 "), "{response}");
        // What it has left unread may reset the connection first.
        while let Some(Ok(message)) = oversized.next().await {
            assert!(matches!(message, Message::Close(Some(it)) if it.code == CloseCode::Size));
        }
    };
    // Sooner than it would end for carrying no link.
    tokio::time::timeout(std::time::Duration::from_secs(15), ends).await.unwrap();
    assert_eq!(echo(&root, b"").await, Ok(1));
}

const UPGRADE: &str = "Upgrade: websocket\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n";

/// Sends `bytes` in pieces of `size`. Returns all that comes back before the node hangs up.
async fn exchange(node: &Node, bytes: &[u8], size: usize) -> Vec<u8> {
    let (mut stream, mut response) =
        (TcpStream::connect(node.driver.local_addr()).await.unwrap(), Vec::new());
    stream.set_nodelay(true).unwrap();
    for piece in bytes.chunks(size) {
        stream.write_all(piece).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn every_request_gets_the_response_that_rfc_6455_asks_for() {
    let (node, many) = (Node::start(), "Cookie: a\r\n".repeat(200));
    let usual = "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n";
    for (line, headers, size, expected) in [
        ("GET / HTTP/1.1", usual, 1, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo="),
        ("GET / HTTP/1.1", &format!("Connection: keep-alive\r\n{usual}{many}"), 9999, " 101 "),
        ("GET / HTTP/1.1", &usual.replace("13", "8"), 9999, "Sec-WebSocket-Version: 13"),
        ("GET / HTTP/1.0", usual, 9999, " 400 "),
        ("GET", "", 9999, " 400 "),
        ("HEAD / HTTP/1.1", "", 9999, " 405 "),
        ("OPTIONS * HTTP/1.1", "", 9999, " 405 "),
        ("GET / HTTP/1.1", &many.repeat(3), 9999, " 431 "),
    ] {
        let response = exchange(&node, format!("{line}\r\n{UPGRADE}{headers}\r\n").as_bytes(), size).await;
        let response = String::from_utf8(response).unwrap();
        assert!(response.contains(expected), "{line}, {headers}: {response}");
    }
}

#[tokio::test]
async fn a_ping_is_answered_and_a_bad_frame_gets_a_close_that_says_why() {
    let node = Node::start();
    let request =
        format!("GET / HTTP/1.1\r\n{UPGRADE}Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n\r\n");
    let close = |code: u16| [[0x88, 2], code.to_be_bytes()].concat();
    for (frames, expected) in [
        (&b"\x02\x81\0\0\0\0a\x89\x85\x01\x02\x03\x04`````\x80\x81\0\0\0\0b"[..], b"\x8a\x05abcda".to_vec()),
        (b"\x88\x80\0\0\0\0", close(1000)),
        (b"\x82\x01", close(1002)),
        (b"\x80\x80\0\0\0\0", close(1002)),
        (b"\x82\xff\0\0\0\0\0\x01\0\x01\0\0\0\0", close(1009)),
    ] {
        for size in [3, 9999] {
            let response = exchange(&node, &[request.as_bytes(), frames].concat(), size).await;
            assert!(response.ends_with(&[b"\r\n\r\n", &expected[..]].concat()), "{frames:?}: {response:?}");
        }
    }
}
