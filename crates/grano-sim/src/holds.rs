//! A few objects pass from hand to hand, while their hosts' drains park calls and let them go.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Drain, Error, Tenure};

use crate::actions::Run;
use crate::world::World;
use crate::{HandleId, Op, Tenant};

/// A move that ends no reference, so every message that it parks must still start in its turn.
struct Move {
    drain: Drain,
    tenure: Arc<Tenure>,
}

impl Drop for Move {
    fn drop(&mut self) {
        self.tenure.end(Error::not_delivered("the ledger has moved"));
    }
}

impl World {
    /// For when all is quiet. A saved reference would wait for good behind one that a stop or a move has left shut.
    pub(crate) fn require_nothing_shut(&self) {
        let handles =
            Vec::from_iter(self.shared.hands.lock().handles.iter().map(|(id, cap)| (*id, cap.clone())));
        let shut = handles.iter().find(|(_, cap)| cap.failure().is_none() && cap.if_leaving().is_some());
        let shut = shut.map(|(id, _)| id);
        self.shared.shadow.lock().require(shut.is_none(), "P3", format_args!("{shut:?} is still shut"));
    }
}

impl Run {
    pub fn play_holds(&mut self) {
        self.world.shared.shadow.lock().has_drains = true;
        let tenants: Vec<_> = (0..4).map(|_| Tenant(self.rng.usize(..3), self.any_peer())).collect();
        let pairs = tenants.iter().flat_map(|&from| tenants.iter().map(move |&to| (from, to)));
        let desks: Vec<_> = pairs.map(|(from, to)| self.world.open(from, to)).collect();
        tenants.iter().for_each(|&holder| _ = self.world.open(holder, tenants[0]));
        self.world.advance(Duration::from_millis(500));

        let mut moves = Vec::new();
        for _ in 0..self.rng.usize(100..400) {
            match self.rng.u8(..32) {
                0..2 => moves.push(self.begin_hold(tenants[0].0)),
                2..5 if !moves.is_empty() => drop(moves.swap_remove(self.rng.usize(..moves.len()))),
                5 => moves.iter_mut().for_each(|it: &mut Move| _ = it.drain.poll()),
                6..8 => _ = self.answer(),
                8 => _ = self.promises(),
                9..16 => self.world.advance(Duration::from_micros(500 << self.rng.u32(..8))),
                _ => _ = self.use_and_pass(&desks),
            }
        }
    }

    fn any_peer(&mut self) -> usize {
        self.rng.usize(..self.world.setup.peers)
    }

    fn begin_hold(&mut self, node: usize) -> Move {
        let (machine, tenure) = (&self.world.machines[node], Tenure::new());
        let tenants: Vec<_> =
            machine.peers.iter().flatten().filter(|_| self.rng.u8(..4) > 0).cloned().collect();
        let mut drain = machine.vat.begin_move(tenure.clone(), &tenants);
        drain.skip_to_hold();
        self.world.shared.shadow.lock().log(format_args!("node {node} holds {} tenants", tenants.len()));
        Move { drain, tenure }
    }

    fn use_and_pass(&mut self, desks: &[HandleId]) -> Option<()> {
        let desk = *self.rng.choice(desks)?;
        let object = self.handle(Some(self.world.holder(desk)))?;
        for (target, with) in [(object, &[][..]), (desk, &[object])] {
            match self.rng.u8(..16) {
                0..8 => _ = self.world.call(target, Op::Echo, with),
                8..11 => _ = self.world.send(target, Op::Echo, with, 0),
                11 => _ = self.world.pipeline(target, Op::Later, with),
                12 => _ = self.world.call(target, Op::Write, with),
                _ => {}
            }
        }
        Some(())
    }
}
