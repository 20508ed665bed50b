//! The program that `docs/tutorial.md` builds, step by step.

use grano::{Ref, Result};

#[derive(Default, grano::Data)]
struct Doc {
    lines: Vec<String>,
}

#[grano::object]
impl Doc {
    pub fn read(&self) -> &[String] {
        &self.lines
    }

    pub fn append(&mut self, line: String) {
        self.lines.push(line);
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::new(Doc { lines: self.lines.clone() })
    }
}

#[derive(Default, grano::Data)]
struct Reviewer {}

#[grano::object]
impl Reviewer {
    pub async fn review(_: &grano::This<Self>, doc: Ref<Doc>) -> Result<()> {
        let lines = doc.read().await?;
        doc.append(format!("Approved {} line(s).", lines.len())).await
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Doc>("doc").saved::<Reviewer>("reviewer").run()
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_review_fails_if_the_bot_cannot_reach_the_document() -> Result<()> {
    use grano::testing::{Network, give};

    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let doc = give(&carol, &carol.host(Doc::default()), &alice).await?;
    let bot = give(&bob, &bob.host(Reviewer {}), &alice).await?;

    network.cut(&bob, &carol);
    assert!(bot.review(&doc).await.is_err());
    assert!(doc.read().await?.is_empty());

    network.heal();
    bot.review(&doc).await?;
    assert_eq!(doc.read().await?, ["Approved 0 line(s)."]);
    Ok(())
}

#[test]
fn the_tutorial_quotes_this_whole_program() {
    let tutorial = include_str!("../../../docs/tutorial.md");
    let blocks: Vec<_> =
        tutorial.split("```rust\n").skip(1).filter_map(|rest| rest.split("```").next()).collect();
    let (_, program) = include_str!("tutorial.rs").split_once("\n\n").unwrap();
    assert_eq!(blocks.join("\n"), program.split_once("\n#[test]").unwrap().0);
}
