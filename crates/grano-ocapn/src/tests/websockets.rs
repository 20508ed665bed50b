//! One WebSocket against slow, deaf and dead peers, on a paused clock.

use futures_util::{SinkExt, StreamExt};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    time::{Instant, sleep},
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{Message, protocol::Role},
};

use super::*;
use crate::netlayer::{Frame, Heard, frames, watched::Watched};

/// Our end, and the peer's, with `buffer` bytes of room each way.
async fn connected(buffer: usize) -> (Connection, DuplexStream) {
    let (ours, theirs) = duplex(buffer);
    let socket = WebSocketStream::from_raw_socket(Watched::new(ours), Role::Server, frames::limits());
    (frames::connection(socket.await), theirs)
}

async fn client(stream: DuplexStream) -> WebSocketStream<DuplexStream> {
    WebSocketStream::from_raw_socket(stream, Role::Client, None).await
}

/// Carries 100 kB a second each way.
fn slowed(near: DuplexStream) -> DuplexStream {
    let (middle, far) = duplex(10_000);
    let ((near_in, near_out), (far_in, far_out)) = (tokio::io::split(near), tokio::io::split(middle));
    for (mut from, mut to) in [(near_in, far_out), (far_in, near_out)] {
        tokio::spawn(async move {
            let mut piece = [0; 10_000];
            while let length @ 1.. = from.read(&mut piece).await? {
                to.write_all(&piece[..length]).await?;
                sleep(Duration::from_millis(100)).await;
            }
            to.shutdown().await
        });
    }
    far
}

#[tokio::test(start_paused = true)]
async fn a_message_that_arrives_slowly_is_no_silence() {
    let (mut connection, theirs) = connected(10_000).await;
    let (mut peer, value) = (client(slowed(theirs)).await, Syrup::Bytes(vec![7; 4_000_000]));
    let message = Message::Binary(value.to_bytes().into());
    let _sending = tokio::spawn(async move { peer.send(message).await.map(|()| peer) });
    assert!(connection.receive().await.unwrap() == Some(value));
}

/// The whole output fits in the buffers on the way, as it can in a kernel's or a proxy's.
#[tokio::test(start_paused = true)]
async fn a_peer_that_is_busy_receiving_is_not_silent() {
    for (count, size) in [(1, 4_000_000), (4_000, 1_000)] {
        let (mut connection, theirs) = connected(8_000_000).await;
        let mut peer = client(slowed(theirs)).await;
        let message = bytes::Bytes::from(Syrup::Bytes(vec![7; size]).to_bytes());
        for _ in 0..count {
            connection.outgoing.send(Frame::Message(message.clone())).await.unwrap();
        }
        connection.outgoing.send(Frame::Ping).await.unwrap();
        let start = Instant::now();
        let reading = tokio::spawn(async move {
            let mut whole = 0;
            while let Some(Ok(received)) = peer.next().await {
                whole += usize::from(received == Message::Binary(message.clone()));
            }
            whole
        });
        assert!(matches!(connection.incoming.next().await, Some(Ok(Heard::Pong))));
        assert!(start.elapsed() >= Duration::from_secs(40), "the pong came before the messages had");
        connection.close(None).await;
        assert_eq!(reading.await.unwrap(), count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_neither_answers_a_ping_nor_hides_its_answer() {
    let (mut connection, theirs) = connected(10_000).await;
    let mut peer = client(theirs).await;
    connection.outgoing.send(Frame::Ping).await.unwrap();
    for count_or_time in [1u64, 1_800_000_000_000] {
        peer.send(Message::Pong(count_or_time.to_be_bytes().to_vec().into())).await.unwrap();
    }
    assert!(tokio::time::timeout(Duration::from_secs(1), connection.incoming.next()).await.is_err());

    let _reading = tokio::spawn(peer.count());
    assert!(matches!(connection.incoming.next().await, Some(Ok(Heard::Pong))));
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_falls_silent_is_cut_off_even_within_a_message() {
    let (mut connection, mut theirs) = connected(10_000).await;
    theirs.write_all(b"\x82\xfe\xff\xff and no more").await.unwrap();
    let start = Instant::now();
    assert!(connection.receive().await.unwrap_err().to_string().contains("stopped answering"));
    assert_eq!(start.elapsed().as_secs(), 30);
}

#[tokio::test(start_paused = true)]
async fn pings_from_a_peer_that_never_reads_are_not_taken_without_end() {
    let (mut connection, theirs) = connected(10_000).await;
    let (mut peer, mut pings) = (client(theirs).await, 0);
    let flood = async {
        while pings < 100_000 {
            peer.send(Message::Ping(vec![0; 125].into())).await.unwrap();
            pings += 1;
        }
    };
    tokio::select! {
        () = flood => {}
        end = connection.receive() => assert!(end.is_err()),
    }
    assert!(pings < 2_000, "{pings} pongs were buffered");
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_reads_late_gets_every_pong_and_carries_on() {
    let (mut connection, theirs) = connected(10_000).await;
    let (mut writer, reader) = client(theirs).await.split();
    let flood = tokio::spawn(async move {
        for _ in 0..10_000 {
            writer.send(Message::Ping(vec![0; 125].into())).await.unwrap();
        }
        writer.send(Message::Binary(Syrup::Bool(true).to_bytes().into())).await.unwrap();
    });
    let pongs = tokio::spawn(async {
        sleep(Duration::from_secs(20)).await;
        reader.take(10_000).all(async |pong| pong.unwrap().is_pong()).await
    });
    assert_eq!(connection.receive().await.unwrap(), Some(Syrup::Bool(true)));
    flood.await.unwrap();
    // The last pongs leave as reading goes on.
    let _ = connection.receive().await;
    assert!(pongs.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_message_is_whole_however_its_frames_are_cut() {
    use tokio_tungstenite::tungstenite::protocol::frame::{self, coding::Data, coding::OpCode};

    let value = Syrup::Bytes((0..=255).collect());
    for buffer in 1..20 {
        let (mut connection, theirs) = connected(buffer).await;
        let (mut peer, bytes) = (client(theirs).await, value.to_bytes());
        let sending = async {
            let fragments = [
                (0..0, Data::Binary),
                (0..7, Data::Continue),
                (7..260, Data::Continue),
                (260..260, Data::Continue),
            ];
            for (range, kind) in fragments {
                let is_final = range.start == bytes.len();
                let fragment = frame::Frame::message(bytes[range].to_vec(), OpCode::Data(kind), is_final);
                peer.send(Message::Pong(vec![1; 3].into())).await.unwrap();
                peer.send(Message::Frame(fragment)).await.unwrap();
            }
        };
        assert_eq!(tokio::join!(connection.receive(), sending).0.unwrap().as_ref(), Some(&value));
    }
}
