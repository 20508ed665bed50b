//! A firewall that rejects a home's packets does not pass for the end of its process.

use std::time::Duration;

use grano::{Contact, Data, Node, SecretKey};
use tokio::time::sleep;

use crate::machine::{firewall, on_own_machine, run};

#[derive(Default, Data)]
struct Counter(u32);

#[grano::object]
impl Counter {
    pub fn add(&mut self) -> u32 {
        self.0 += 1;
        self.0
    }
}

#[test]
fn a_firewall_that_rejects_all_for_four_seconds_breaks_nothing() {
    on_own_machine(async {
        let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed([7; 32]));
        let builder = |name| Node::builder().threads(1).data_dir(folder.path().join(name)).saved::<Counter>();
        let home = [Contact { key: key.public(), hints: vec!["127.0.0.2:7000".into()] }];
        let first = builder("first").keeps_for(home.clone()).listen("127.0.0.1:7001").await?;
        let second = builder("second").keeps_for(home).listen("127.0.0.1:7002").await?;
        let keepers = [first.contact(), second.contact()];
        let home = builder("home").key(key).keepers(keepers).listen("127.0.0.2:7000").await?;
        let carol = home.peer("carol").await?;
        carol.create("visits", Counter(0)).await?;
        let grant = carol.mint::<Counter>("visits").outright().await?;
        let counter = first.transient_peer().open::<Counter>(grant.ticket()).await?;
        sleep(Duration::from_secs(2)).await;
        run("test $(grep -c '^ *[0-9]*: 0200007F:1B58 [0-9A-F:]* 01 ' /proc/net/tcp) -ge 2");

        // Just what the kernel answers where nobody listens.
        firewall(
            "ip daddr 127.0.0.2 meta l4proto tcp reject with tcp reset; \
             ip daddr 127.0.0.2 meta l4proto udp reject; ip saddr 127.0.0.2 meta l4proto udp reject",
        );
        sleep(Duration::from_millis(3900)).await;
        run("nft flush ruleset");
        sleep(Duration::from_secs(3)).await;
        assert_eq!(counter.add().await?, 1);
        Ok(())
    });
}
