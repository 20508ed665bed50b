//! A one-way message past a limit is refused at its sender.

use crate::support::{case, offer, site};

#[derive(grano::Data)]
struct Level(Vec<Level>);

#[derive(Default)]
struct Sink(Vec<usize>);

#[grano::object]
impl Sink {
    pub fn take(&mut self, depth: usize, _value: Level) {
        self.0.push(depth);
    }

    pub fn taken(&self) -> &[usize] {
        &self.0
    }
}

// A user sends one-way messages nested close to the limit of 128 levels, and past it.
// Each send either returns an error or runs.
#[test]
fn a_deeply_nested_send_is_refused_or_runs() {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let sink = offer(&carol, Sink::default(), &alice).await?;

        let nested = |depth| (0..depth).fold(Level(Vec::new()), |inner, _| Level(vec![inner]));
        let accepted: Vec<_> =
            (126..=130).filter(|&depth| sink.oneway().take(depth, nested(depth)).is_ok()).collect();
        assert_eq!(sink.taken().await?, accepted, "the depths that ran, and those whose send returned `Ok`");
        Ok(())
    });
}
