//! A path to an endpoint that can be held still, as if its host were paused.

use grano_ocapn::SturdyRef;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
};

pub struct Line {
    /// Leads over this line, once.
    pub link: SturdyRef,
    is_open: watch::Sender<bool>,
    is_open_back: watch::Sender<bool>,
}

impl Line {
    pub async fn to(mut link: SturdyRef) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("ws://{}", listener.local_addr().unwrap());
        let host = link.peer.hints.insert("url".into(), url).unwrap();
        let ((is_open, forth), (is_open_back, back)) = (watch::channel(true), watch::channel(true));
        tokio::spawn(async move {
            let (mut near, _) = listener.accept().await?;
            let mut far = TcpStream::connect(host.trim_start_matches("ws://")).await?;
            let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
            tokio::try_join!(carry(from_near, to_far, forth), carry(from_far, to_near, back))
        });
        Self { link, is_open, is_open_back }
    }

    /// Holds what the host sends, as if its caller were paused.
    pub fn hold_back(&self) {
        self.is_open_back.send_replace(false);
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
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let count = from.read(&mut buffer).await?;
        if count == 0 || state.wait_for(|is_open| *is_open).await.is_err() {
            return to.shutdown().await;
        }
        to.write_all(&buffer[..count]).await?;
    }
}
