//! Hosts the objects that the public OCapN test suite expects, and prints its locator.

use grano::{Any, Error, ErrorKind, Node};
use grano_ocapn::{Config, Dialect, Ocapn, SturdyRef, Value};

fn usage(text: &'static str) -> Error {
    Error::new(ErrorKind::Invalid, text)
}

fn car_factory(ocapn: Ocapn) -> impl Fn(Vec<Value>) -> grano::Result<Value> {
    move |args| match &args[..] {
        [Value::Symbol(colour), Value::Symbol(model)] => {
            let noise = Value::Text(format!("Vroom! I am a {colour} {model} car!"));
            Ok(ocapn.function(move |_| Ok(noise.clone())).into())
        }
        _ => Err(usage("a car needs two symbols: its colour and its model")),
    }
}

fn greet(args: Vec<Value>) -> grano::Result<Value> {
    let [Value::Ref(guest)] = &args[..] else { return Err(usage("the greeter takes one reference")) };
    // A call, not a one-way send: the suite wants to see its answer released.
    drop(grano_ocapn::call(guest, vec!["Hello".into()]));
    Ok(Value::Null)
}

fn publish_objects(ocapn: &Ocapn) {
    let (builder, promiser, enlivener) = (ocapn.clone(), ocapn.clone(), ocapn.clone());
    let build_factory = move |_| Ok(builder.function(car_factory(builder.clone())).into());
    let make_promise = move |_| {
        let (promise, resolver) = promiser.promise();
        Ok(Value::List(vec![promise.into(), resolver.into()]))
    };
    let enliven = move |args: Vec<Value>| match &args[..] {
        [value] if let Some(sturdy) = SturdyRef::from_value(value) => {
            Ok(enlivener.open::<Any>(&sturdy).into_ref().into())
        }
        _ => Err(usage("the enlivener takes one sturdy reference")),
    };
    ocapn.publish_as("JadQ0++RzsD4M+40uLxTWVaVqM10DcBJ", &ocapn.function(build_factory));
    ocapn.publish_as("IO58l1laTyhcrgDKbEzFOO32MDd6zE5w", &ocapn.function(|args| Ok(Value::List(args))));
    ocapn.publish_as("VMDDd1voKWarCe2GvgLbxbVFysNzRPzx", &ocapn.function(greet));
    ocapn.publish_as("IokCxYmMj04nos2JN1TDoY1bT8dXh6Lr", &ocapn.function(make_promise));
    ocapn.publish_as("gi02I1qghIwPiKGKleCQAOhpy3ZtYRpB", &ocapn.function(enliven));
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let node = Node::builder().listen("127.0.0.1:0").await?;
    let testing_tcp = Some("127.0.0.1:0".parse()?);
    let config = Config { testing_tcp, dialect: Dialect::Draft, ..Config::default() };
    let ocapn = Ocapn::start(&node.transient_peer(), config).await?;
    publish_objects(&ocapn);
    println!("{}", ocapn.locator());

    tokio::signal::ctrl_c().await?;
    ocapn.shutdown().await;
    node.shutdown().await;
    Ok(())
}
