//! A save that was acknowledged can be loaded again.

use std::net::IpAddr;

use crate::support::{case, start};
use grano::Node;

#[derive(Default, grano::Data)]
struct Level(Vec<Level>);

#[derive(Default, grano::Data)]
struct Outline {
    root: Level,
}

#[grano::object]
impl Outline {
    pub fn indent(&mut self, levels: usize) {
        for _ in 0..levels {
            self.root = Level(vec![std::mem::take(&mut self.root)]);
        }
    }

    pub fn depth(&self) -> usize {
        std::iter::successors(self.root.0.first(), |level| level.0.first()).count()
    }
}

// A user nests a saved object's state close to the limit of 128 levels, or past it, and restarts the node.
// Each change is either refused and undone, or loads back whole.
#[test]
fn deeply_nested_state() {
    case(async {
        let folder = tempfile::tempdir()?;
        let builder = || Node::builder().data_dir(folder.path()).saved::<Outline>();

        let node = start(builder()).await?;
        let carol = node.peer("carol").await?;
        let mut expected = Vec::new();
        for depth in 124..=132 {
            let key = depth.to_string();
            let saved = carol.create(&key, Outline::default()).await?.indent(depth).await.is_ok();
            expected.push((key, if saved { depth } else { 0 }));
        }
        node.shutdown().await;

        let node = start(builder()).await?;
        let carol = node.peer("carol").await?;
        for (key, depth) in expected {
            let loaded = async { carol.load::<Outline>(&key).await?.depth().await }.await;
            assert_eq!(loaded, Ok(depth), "the state nested {key} deep, after a restart");
        }
        Ok(())
    });
}

#[derive(Clone, Debug, PartialEq, grano::Data)]
#[serde(tag = "type")]
enum Rule {
    Allow { from: IpAddr },
}

#[derive(Default, grano::Data)]
struct Firewall {
    rules: Vec<Rule>,
}

#[grano::object]
impl Firewall {
    pub fn allow(&mut self, from: IpAddr) {
        self.rules.push(Rule::Allow { from });
    }

    pub fn allowed(&self) -> Vec<IpAddr> {
        self.rules.iter().map(|&Rule::Allow { from }| from).collect()
    }
}

// A user saves an `IpAddr` inside an internally tagged enum, and restarts the node.
// The change is either refused and undone, or loads back whole.
#[test]
fn address_in_a_tagged_enum() {
    case(async {
        let folder = tempfile::tempdir()?;
        let builder = || Node::builder().data_dir(folder.path()).saved::<Firewall>();
        let address = IpAddr::from([192, 0, 2, 1]);

        let node = start(builder()).await?;
        let firewall = node.peer("carol").await?.create("edge", Firewall::default()).await?;
        let expected = if firewall.allow(address).await.is_ok() { vec![address] } else { vec![] };
        node.shutdown().await;

        let node = start(builder()).await?;
        let carol = node.peer("carol").await?;
        let loaded = async { carol.load::<Firewall>("edge").await?.allowed().await }.await;
        assert_eq!(loaded, Ok(expected), "the state after a restart");
        Ok(())
    });
}
