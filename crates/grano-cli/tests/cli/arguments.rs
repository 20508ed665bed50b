//! `grano call` passes and shows exactly what it was given.

use grano::{Node, Result, Value};
use tokio::task::block_in_place;

use crate::site::Site;

type Name = String;

struct Mirror;

#[grano::object]
impl Mirror {
    pub fn echo(&self, value: Value) -> Value {
        value
    }

    pub fn wide(&self, number: u128) -> String {
        number.to_string()
    }

    pub fn greet(&self, name: Name) -> String {
        format!("Hello, {name}")
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn numbers_keep_every_digit_and_an_alias_of_text_is_text() -> Result<()> {
    let builder = Node::builder().threads(2).temporary().restore(|_: &str| Ok(Mirror));
    let node = builder.listen("127.0.0.1:0").await?;
    let ticket = node.peer("carol").await?.mint::<Mirror>("only").outright().await?.ticket().to_string();
    let call = |words: &str| block_in_place(|| Site::empty().run(&format!("call {ticket} {words}")));

    let numbers = r#"{"z":[931.7299906672035,18446744073709551617,-18446744073709551617],"a":-0.0}"#;
    assert_eq!(call(&format!("echo '{numbers}' --json")).text().trim(), numbers);
    assert_eq!(call(&format!("wide {}", u128::MAX)).text().trim(), u128::MAX.to_string());
    call(&format!("echo {}0", u128::MAX)).fails(65, "does not fit in 128 bits");
    assert_eq!(call("greet 42").text(), "Hello, 42\n");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_in_json_is_passed_as_a_reference() -> Result<()> {
    let builder = Node::builder().threads(2).temporary().restore(|_: &str| Ok(Mirror));
    let node = builder.listen("127.0.0.1:0").await?;
    let carol = node.peer("carol").await?;
    let grant = carol.mint::<Mirror>("only").outright().await?;
    let config = grano_ocapn::Config { listen: "127.0.0.1:0".parse().ok(), ..Default::default() };
    let link = grano_ocapn::Ocapn::start(&carol, config).await?.sturdy_ref(grant.ticket()).to_string();
    let ticket = grant.ticket().to_string();
    let echo = |text: &str| {
        block_in_place(|| Site::empty().run(&format!(r#"call {ticket} echo '{{"doc":"{text}"}}' --json"#)))
    };

    assert!(!echo(&link).text().contains("ocapn://"));
    // Another implementation's link is only text here.
    let foreign = link.replace(&ticket, "thing");
    assert_eq!(echo(&foreign).json()["doc"], foreign);
    Ok(())
}
