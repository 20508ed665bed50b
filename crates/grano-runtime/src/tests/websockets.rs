//! A node behind a stand-in for a browser, which passes another node's datagrams on over WebSocket.

use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio_tungstenite::WebSocketStream;
use tungstenite::Message;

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
        assert_eq!(plain.read(&mut [0]).await.unwrap_or(0), 0);
        assert!(!matches!(oversized.next().await, Some(Ok(_))));
    };
    // Sooner than it would end for carrying no link.
    tokio::time::timeout(std::time::Duration::from_secs(15), ends).await.unwrap();
    assert_eq!(echo(&root, b"").await, Ok(1));
}
