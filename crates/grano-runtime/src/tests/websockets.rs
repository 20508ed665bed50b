//! A node behind a stand-in for a browser, which passes another node's datagrams on over WebSocket.

use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio_tungstenite::WebSocketStream;
use tungstenite::Message;
use tungstenite::protocol::frame::coding::CloseCode;

use super::support::{Node, echo};
use crate::{DialPolicy, NetConfig};

async fn connect(address: std::net::SocketAddr) -> WebSocketStream<TcpStream> {
    let stream = TcpStream::connect(address).await.unwrap();
    tokio_tungstenite::client_async(format!("ws://{address}/any/path"), stream).await.unwrap().0
}

/// A node that can be reached only over WebSocket. Each message to the sender replaces the connection.
async fn behind_websocket() -> (Node, mpsc::Sender<()>) {
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let advertise = vec!["wss://127.0.0.1:1/passed-over".into(), udp.local_addr().unwrap().to_string()];
    let node =
        Node::with(NetConfig { advertise, dial_policy: DialPolicy::PublicOnly, ..NetConfig::default() });
    let (address, (cut, mut cuts)) = (node.driver.local_addr(), mpsc::channel(1));
    tokio::spawn(async move {
        let (mut web, mut buffer, mut caller) = (connect(address).await, vec![0; 1 << 16], None);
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
                Some(()) = cuts.recv() => web = connect(address).await,
            }
        }
    });
    (node, cut)
}

#[tokio::test]
async fn calls_of_any_size_arrive_in_order_and_outlast_their_connection() {
    let (alice, (carol, cut)) = (Node::start(), behind_websocket().await);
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
