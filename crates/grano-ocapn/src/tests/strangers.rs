//! A caller with no Swiss number makes the endpoint keep little, and dial nothing.

use super::*;
use crate::certificate::Give;

fn certificate(wire: &Wire, exporter: &Site, gift: Syrup) -> Syrup {
    Give::sign(&KeyPair::generate(), [0; 32], exporter.tcp.locator.to_syrup(), wire.their_key, gift)
}

#[tokio::test]
async fn a_certificate_is_redeemed_only_once_its_gifter_has_fetched_something() {
    let (host, site, exporter) = (Host::start().await, Site::new("a").await, Site::new("b").await);
    let mut wire = site.session(&host).await;
    let give = certificate(&wire, &exporter, text("gift"));
    assert_broken(wire.call(BOOTSTRAP, vec![give.clone()]).await, "bootstrap");
    wire.call(BOOTSTRAP, vec![Syrup::symbol("deposit-gift"), text("own"), give]).await.unwrap();
    assert_broken(wire.call(BOOTSTRAP, fetch("guess")).await, "Swiss");
    assert!(timeout(Duration::from_millis(300), exporter.listener.accept()).await.is_err());
    wire.fetch("echo").await;
    exporter.accept().await;
}

#[tokio::test]
async fn a_certificate_is_charged_as_decoded() {
    let small = Config { session_bytes: 1 << 20, ..Config::default() };
    let host = Host::with(small, Duration::from_secs(30)).await;
    let (site, exporter) = (Site::new("a").await, Site::new("b").await);
    let mut wire = site.session(&host).await;
    let give = certificate(&wire, &exporter, Syrup::List(vec![Syrup::Bool(true); 50_000]));
    wire.tell(BOOTSTRAP, vec![give]).await;
    wire.expect_abort("more memory").await;
}

#[tokio::test]
async fn a_long_reason_for_an_abort_is_cut_short_and_shared() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let object = host.import_from(&site, &mut wire).await;
    let (one, other) = (crate::call(&object, vec![]), crate::call(&object, vec![]));
    wire.next_call().await;
    wire.next_call().await;
    wire.send(Op::Abort("x".repeat(1 << 20))).await;
    for error in [one.await.unwrap_err(), other.await.unwrap_err()] {
        assert!(error.message().len() < 2000);
    }
}

#[tokio::test]
async fn an_answer_keeps_little_of_a_long_error() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    host.ocapn.publish_as("ramble", &host.ocapn.function(|_| Err(grano::Error::failed("x".repeat(1 << 20)))));
    let mut wire = site.session(&host).await;
    let ramble = Target::Export(wire.fetch("ramble").await);
    let answer = wire.pipeline(ramble, vec![], 1).await;
    wire.listen(answer).await;
    assert!(wire.outcome().await.unwrap_err().len() < 2000);

    let label = Syrup::Record(Syrup::symbol("x".repeat(1 << 20)).into(), vec![]);
    wire.ask(ramble, vec![label]).await;
    assert!(wire.outcome().await.unwrap_err().len() < 2000);
}
