//! A path to an endpoint that can be held still, as if its host were paused.

use grano_ocapn::SturdyRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
};

pub struct Line {
    /// Leads over this line, once.
    pub link: SturdyRef,
    is_open: watch::Sender<bool>,
}

impl Line {
    pub async fn to(mut link: SturdyRef) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("ws://{}", listener.local_addr().unwrap());
        let host = link.peer.hints.insert("url".into(), url).unwrap();
        let (is_open, mut state) = watch::channel(true);
        tokio::spawn(async move {
            let (mut near, _) = listener.accept().await?;
            let mut far = TcpStream::connect(host.trim_start_matches("ws://")).await?;
            let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
            let forth = async {
                let mut buffer = vec![0; 1 << 16];
                loop {
                    let count = from_near.read(&mut buffer).await?;
                    if count == 0 || state.wait_for(|is_open| *is_open).await.is_err() {
                        return to_far.shutdown().await;
                    }
                    to_far.write_all(&buffer[..count]).await?;
                }
            };
            let back = async {
                copy(&mut from_far, &mut to_near).await?;
                to_near.shutdown().await
            };
            tokio::try_join!(forth, back)
        });
        Self { link, is_open }
    }

    pub fn hold(&self) {
        self.is_open.send_replace(false);
    }

    pub fn release(&self) {
        self.is_open.send_replace(true);
    }
}
