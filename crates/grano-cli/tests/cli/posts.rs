//! An operator and a tenant's posts.

use std::net::{TcpListener, UdpSocket};
use std::time::Duration;

use grano::{Node, Ref, Result, SavedRef};
use rustix::process::Signal;

use crate::copies::run_the_manuals_drill;
use crate::site::Site;

#[derive(Default, grano::Data)]
struct Payer(Option<SavedRef<Payer>>);

#[grano::object]
impl Payer {
    pub fn pay(&mut self) -> Result<()> {
        let payee = self.0.as_ref().unwrap().post();
        payee.take(1).send()?;
        payee.take(30).after(Duration::from_secs(86_400)).send()
    }

    pub fn take(&mut self, _amount: u8) -> Result<(), &str> {
        Err("too little")
    }
}

#[test]
fn posts_are_listed_and_keep_their_tenant_until_they_are_dropped_by_name() {
    let mut site = Site::running(1);
    site.stop(0, Signal::INT);
    site.with_library(Node::builder().saved::<Payer>().allow_saved_refs::<Payer>(), async |node| {
        let (carol, dave) = (node.peer("carol").await?, node.peer("dave").await?);
        dave.create("landlord", Payer(None)).await?;
        let payee = carol.open(dave.mint::<Payer>("landlord").outright().await?.ticket());
        carol.create("rent", Payer(Some(Ref::save(&payee).await?))).await?.pay().await?;
        while carol.failed_posts(None, 1).await?.is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    });
    site.start(0);
    crate::site::eventually("it serves", || site.run("tenant list").code == 0);

    let listing = site.run("tenant posts carol").text();
    let [_, failed, waiting] = Vec::from_iter(listing.lines())[..] else { panic!("{listing}") };
    assert!(
        failed.starts_with("failed") && failed.contains("[1]") && failed.ends_with("too little"),
        "{listing}"
    );
    assert!(waiting.starts_with("waiting") && waiting.contains("[30]"), "{listing}");
    site.run("tenant remove carol --force").fails(1, "posts waiting (1)");
    assert_eq!(site.run("tenant remove carol --force --drop-posts --json").json()["dropped_posts"], 1);
}

#[test]
fn the_manuals_drill_sends_nothing_to_the_receiver_of_a_post() {
    let mut site = Site::running(1);
    site.stop(0, Signal::INT);
    let (builder, payees) =
        (|| Node::builder().saved::<Payer>().allow_saved_refs::<Payer>(), site.address(1));
    site.with_library(builder(), async |node| {
        let other = builder().threads(1).temporary().listen(&payees).await?;
        let (carol, dave) = (node.peer("carol").await?, other.peer("dave").await?);
        dave.create("landlord", Payer(None)).await?;
        let payee = carol.open(dave.mint::<Payer>("landlord").outright().await?.ticket());
        let rent = carol.create("rent", Payer(Some(Ref::save(&payee).await?))).await?;
        other.close().await;
        rent.pay().await?;
        node.backup(site.path("FILE")).await
    });
    let (udp, tcp) = (UdpSocket::bind(&payees).unwrap(), TcpListener::bind(&payees).unwrap());
    udp.set_nonblocking(true).and(tcp.set_nonblocking(true)).unwrap();

    // A removal first tries to deliver the tenant's posts.
    let said = run_the_manuals_drill(&site, false, "grano -c drill tenant remove carol --force --drop-posts");
    assert!(said.contains("Posts dropped: 2"), "{said}");
    assert!(udp.recv(&mut [0]).is_err() && tcp.accept().is_err(), "the drill has dialled");
}
