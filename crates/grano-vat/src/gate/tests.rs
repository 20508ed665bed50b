use std::collections::BTreeSet;
use std::sync::Arc;

use grano_wire::{Error, ErrorKind, Time};

use super::*;

fn membrane(parents: &Gates) -> Arc<Gate> {
    Gate::new(GateSpec { parents: parents.clone(), is_membrane: true, tag: 1, ..GateSpec::default() })
}

fn of(gate: &Arc<Gate>) -> Gates {
    Gates::NONE.with(gate).unwrap()
}

fn revoke(gate: &Gate) {
    gate.close(Error::new(ErrorKind::Revoked, "revoked"));
}

fn is_open(gates: &Gates) -> bool {
    gates.failure(Time(0)).is_none()
}

fn serials(gates: &Gates) -> Vec<u64> {
    let mut serials: Vec<_> = gates.iter().map(|gate| gate.serial).collect();
    serials.sort_unstable();
    serials
}

#[test]
fn the_longest_chain_closes_from_any_link_and_leaves_nothing() {
    let mut chain = vec![membrane(Gates::NONE)];
    while chain.len() < MAX_GATES {
        chain.push(membrane(&of(chain.last().unwrap())));
    }
    let (first, last) = (Arc::downgrade(&chain[0]), of(&chain[MAX_GATES - 1]));
    assert_eq!((last.len(), last.innermost().len(), last.membranes()), (MAX_GATES, 1, &last));
    assert_eq!(last.with(&membrane(Gates::NONE)).unwrap_err().kind(), ErrorKind::Overloaded);
    revoke(&chain[500]);
    assert!(is_open(&of(&chain[499])) && !chain[499].is_closed());
    assert!(!is_open(&last) && chain[501].is_closed());
    drop(chain);
    // A small stack shows any recursion.
    std::thread::Builder::new().stack_size(64 << 10).spawn(|| drop(last)).unwrap().join().unwrap();
    assert_eq!(first.strong_count(), 0);
}

#[test]
fn objects_with_gates_of_their_own_add_one_row_each_to_a_chain() {
    let chain = (0..100).fold(Gates::default(), |chain, _| of(&membrane(&chain)));
    let own = Gate::new(GateSpec::default());
    let both = of(&own).union(&chain).unwrap();
    assert_eq!((&both.row().unwrap().rest, both.membranes()), (&chain, &chain));
    assert_eq!(both.union(&chain).unwrap(), both);
    assert_eq!(of(&own).union(&chain).unwrap(), both);
    drop(both);
    assert!(chain.row().unwrap().children.lock().is_empty() && own.rows.lock().is_empty());
}

#[test]
fn random_unions_have_just_their_gates_and_close_with_any_of_them() {
    for seed in 0..200_u64 {
        let mut draws = (0_u64..).map(|n| xxhash_rust::xxh3::xxh3_64_with_seed(&n.to_le_bytes(), seed));
        let mut below = |end: usize| draws.next().unwrap() as usize % end;
        let (mut gates, mut sets) = (vec![membrane(Gates::NONE)], vec![Gates::default()]);
        for _ in 0..80 {
            let (one, other) = (sets[below(sets.len())].clone(), sets[below(sets.len())].clone());
            match below(20) {
                0 => revoke(&gates[below(gates.len())]),
                1..8 => {
                    let (is_membrane, tag) = (below(2) == 0, below(2) as u128);
                    gates.push(Gate::new(GateSpec { parents: one, is_membrane, tag, ..GateSpec::default() }));
                    sets.push(of(gates.last().unwrap()));
                }
                _ => {
                    let mut expected = [serials(&one), serials(&other)].concat();
                    expected.sort_unstable();
                    expected.dedup();
                    sets.push(one.union(&other).unwrap());
                    assert_eq!(serials(sets.last().unwrap()), expected);
                }
            }
        }
        for set in &sets {
            assert_eq!(is_open(set), set.iter().all(|gate| gate.closing.get().is_none()));
            let membranes = set.iter().filter(|gate| gate.spec.is_membrane);
            let passed_on = BTreeSet::from_iter(membranes.flat_map(|gate| serials(&of(gate))));
            assert_eq!(serials(set.membranes()), Vec::from_iter(passed_on));
        }
    }
}
