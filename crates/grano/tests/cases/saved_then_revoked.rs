//! A method that has changed something does not fail with a kind that says it did not run.

use grano::{ErrorKind, Node, Ref, Reply, Result, This};

use crate::support::{case, start};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

#[derive(Default, grano::Data)]
struct Meter(u32);

#[grano::object]
impl Meter {
    pub async fn charge_and_read(this: &This<Self>, doc: Ref<Doc>) -> Result<()> {
        this.update(|meter| meter.0 += 1).await?;
        doc.read().await
    }

    pub fn charge_and_forward(&mut self, doc: Ref<Doc>) -> Reply<()> {
        self.0 += 1;
        Reply::later(doc.read())
    }

    pub fn charges(&self) -> u32 {
        self.0
    }
}

#[test]
fn a_method_that_charges_and_then_meets_a_revoked_reference_has_failed() {
    case(async {
        let node = start(Node::builder().temporary().saved::<Meter>()).await?;
        let carol = node.peer("carol").await?;
        let (doc, revoker) = carol.host(Doc).revocable()?;
        revoker.revoke().await;

        for meter in [carol.create("meter", Meter::default()).await?, carol.host(Meter::default())] {
            assert_eq!(meter.charge_and_read(&doc).await.unwrap_err().kind(), ErrorKind::Failed);
            assert_eq!(meter.charge_and_forward(&doc).await.unwrap_err().kind(), ErrorKind::Failed);
            assert_eq!(meter.charges().await?, 2);
        }
        Ok(())
    });
}
