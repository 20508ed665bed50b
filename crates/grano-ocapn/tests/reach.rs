//! A hand-off leads no further inside than its gifter. The test has a network of its own, with no way out.

mod support;

use std::process::Command;

use grano::{DialPolicy, Node};
use grano_ocapn::Config;
use support::{Bot, Doc, Party};

const INSIDE: &str = "GRANO_TEST_NETWORK";
/// From the outside in.
const PLACES: [&str; 3] = ["203.0.113.7", "10.0.0.7", "127.0.0.1"];

async fn party(place: &str, dial_policy: DialPolicy) -> Party {
    let listen = format!("{place}:0").parse().ok();
    let config = Config { listen, dial_policy, allow_plaintext: true, ..Config::default() };
    Party::with(Node::builder().temporary(), config).await
}

async fn is_dialled(gifter: &str, exporter: &str) -> bool {
    let (gifter, exporter) =
        (party(gifter, DialPolicy::Anywhere).await, party(exporter, DialPolicy::Anywhere).await);
    let (sturdy, bot) =
        (exporter.ocapn.publish(&exporter.peer.host(Doc::default())), gifter.peer.host(Bot::default()));
    bot.keep(gifter.ocapn.open::<Doc>(&sturdy).await.unwrap()).await.unwrap();

    let receiver = party(PLACES[2], DialPolicy::Auto).await;
    let gift = receiver.ocapn.open::<Bot>(&gifter.ocapn.publish(&bot)).take().await.unwrap().unwrap();
    let read = gift.read().await.inspect_err(|why| assert!(why.message().contains("dial policy"), "{why}"));
    // A gifter may relay instead.
    let is_dialled = exporter.ocapn.stats().sessions > 1;
    assert!(read.is_ok() || !is_dialled);
    // What it opens itself leads anywhere.
    receiver.ocapn.open::<Doc>(&sturdy).await.unwrap();
    is_dialled
}

#[tokio::test]
async fn a_hand_off_leads_no_further_inside_than_its_gifter() {
    if std::env::var_os(INSIDE).is_none() {
        let [public, private, _] = PLACES;
        let network = format!(
            "ip link set lo up; ip address add {public} dev lo; ip address add {private} dev lo; exec \"$@\""
        );
        let copy = Command::new("unshare")
            .args(["--map-root-user", "--net", "sh", "-ec", &network, "sh"])
            .arg(std::env::current_exe().unwrap())
            .env(INSIDE, "")
            .env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default()))
            .output()
            .expect("it needs `unshare`");
        let said = String::from_utf8_lossy(&[copy.stdout, copy.stderr].concat()).into_owned();
        return assert!(copy.status.success() && said.contains("1 passed"), "{said}");
    }
    for (gifter, exporter) in (0..3).flat_map(|gifter| (0..3).map(move |exporter| (gifter, exporter))) {
        let (is_allowed, (gifter, exporter)) = (exporter <= gifter, (PLACES[gifter], PLACES[exporter]));
        assert_eq!(is_dialled(gifter, exporter).await, is_allowed, "{gifter} names {exporter}");
    }
}
