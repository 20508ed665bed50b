//! A path to an endpoint that can be held still, as if its host were paused.

use std::sync::Arc;

use futures_util::TryFutureExt;
use grano_ocapn::SturdyRef;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Notify, watch},
};

pub struct Line {
    /// Leads over this line, once.
    pub link: SturdyRef,
    is_open: watch::Sender<bool>,
    is_open_back: watch::Sender<bool>,
    drip: Arc<Notify>,
    /// What the host is sent last, once the line is to end.
    last_words: watch::Sender<Option<&'static [u8]>>,
}

impl Line {
    pub async fn to(mut link: SturdyRef) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("ws://{}", listener.local_addr().unwrap());
        let host = link.peer.hints.insert("url".into(), url).unwrap();
        let ((is_open, forth), (is_open_back, back)) = (watch::channel(true), watch::channel(true));
        let (last_words, mut end) = watch::channel(None);
        let drip = Arc::<Notify>::default();
        let (drips, never) = (drip.clone(), Notify::new());
        tokio::spawn(async move {
            let (mut near, _) = listener.accept().await?;
            let mut far = TcpStream::connect(host.trim_start_matches("ws://")).await?;
            let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
            let last_words: &[u8] = tokio::select! {
                carried = async { tokio::try_join!(carry(from_near, to_far, forth, &never), carry(from_far, to_near, back, &drips)) } => {
                    return carried.map(drop);
                }
                Ok(words) = end.wait_for(Option::is_some).map_ok(|words| words.unwrap_or_default()) => words,
            };
            if !last_words.is_empty() {
                far.write_all(last_words).await?;
                io::copy(&mut far, &mut io::sink()).await?;
            }
            Ok(())
        });
        Self { link, is_open, is_open_back, drip, last_words }
    }

    /// Holds what the host sends, as if its caller were paused.
    pub fn hold_back(&self) {
        self.is_open_back.send_replace(false);
    }

    /// Lets up to 64 KiB of that through.
    pub fn let_some_back(&self) {
        self.drip.notify_one();
    }

    /// Ends the connection, as if the caller had died.
    pub fn cut(&self) {
        self.last_words.send_replace(Some(&[]));
    }

    /// Ends it with a WebSocket close in the caller's name. She must be between two frames.
    pub fn say_goodbye(&self) {
        self.last_words.send_replace(Some(&[0x88, 0x80, 0, 0, 0, 0]));
    }

    pub fn hold(&self) {
        self.is_open.send_replace(false);
    }

    pub fn release(&self) {
        self.is_open.send_replace(true);
        self.is_open_back.send_replace(true);
    }
}

async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut state: watch::Receiver<bool>,
    drip: &Notify,
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let count = from.read(&mut buffer).await?;
        let is_dropped = async {
            tokio::select! {
                open = state.wait_for(|is_open| *is_open) => open.is_err(),
                () = drip.notified() => false,
            }
        };
        if count == 0 || is_dropped.await {
            return to.shutdown().await;
        }
        to.write_all(&buffer[..count]).await?;
    }
}
