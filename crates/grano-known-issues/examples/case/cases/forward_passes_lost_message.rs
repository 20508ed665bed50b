//! No message through a facet passes a lost one, also if the target's ledger changes hands meanwhile.
//!
//! Carol's page forwards to Dave's by a saved reference. Alice sends numbers during and after a pause of his node.

use grano::testing::Network;
use grano::{Fallible, Ref};

use crate::pages::{Page, await_takeover, make, ring};
use crate::stage::{check, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice) = (ring(&network).await?, network.peer().await);
    let target = make(&nodes[0].peer("dave").await?, "plan").await?;
    let facet = alice.open::<Page>(&make(&nodes[1].peer("carol").await?, "team").await?).await?;
    facet.put("plan", alice.open::<Page>(&target).await?).await?;
    facet.add_to("plan", "0").await?;

    let mut accepted = vec!["0".to_owned()];
    let mut send = |number: u32| {
        let line = number.to_string();
        accepted.extend(facet.oneway().add_to("plan", &line).map(|()| line));
    };
    network.pause(&nodes[0]);
    (1..10).for_each(&mut send);
    await_takeover().await;
    network.heal();
    for number in 10..1_500 {
        send(number);
        pause(1).await;
    }
    println!("her flush gave {:?}", Ref::flush(&facet).await);

    let saved = grano::retry(|| alice.open::<Page>(&target).read()).await?;
    check!(accepted.starts_with(&saved), "messages passed lost ones: {saved:?}");
    Ok(())
}
