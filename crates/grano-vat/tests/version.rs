//! Nodes that speak different versions of the protocol.

use std::sync::Arc;
use std::time::Instant;

use grano_vat::wire::VERSION;
use grano_vat::{Config, Env, ErrorKind, SecretKey, Time, Vat};

struct Still;

impl Env for Still {
    fn now(&self) -> Time {
        Time(1)
    }

    fn instant(&self) -> Instant {
        Instant::now()
    }

    fn random(&self) -> u64 {
        7
    }

    fn wake(&self) {}
}

#[test]
fn each_end_refuses_another_version_and_the_caller_hears_both_numbers() {
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let node = |seed| Vat::new(Config::default(), key(seed), vec!["here:1".into()], Arc::new(Still));
    let (client, host) = (node(1), node(2));
    let door = client.add_peer(key(3)).root_of(&host.contact(), key(4).public());
    // A later version may lay out all that follows the number differently.
    let newer = [&(VERSION + 1).to_le_bytes()[..], b"anything"].concat();

    let accepted = host.links().accept(client.key(), &newer);
    assert!(accepted.link.is_none());
    assert!(accepted.reply.starts_with(&VERSION.to_le_bytes()));

    let link = client.links().open_link(&host.key()).unwrap();
    assert!(client.links().confirm(link, &newer).is_err());
    while client.run(8) > 0 {}
    let error = door.failure().unwrap();
    assert_eq!(error.kind(), ErrorKind::NotDelivered);
    assert!(error.message().contains(&format!("version {}, and this one speaks {VERSION}", VERSION + 1)));
}
