//! Which tenants to move, from one look at each node's load.
//!
//! Waits say which nodes are full, since work does not: machines differ, and share their cores. Work says how much to
//! move. Nobody knows how much a node can take, so a plan goes only part of the way, and the next looks again.

use serde::Serialize;

use crate::monitor::{Load, TenantLoad};

/// A full node's messages wait so many times as long as those of a node that may take its tenants.
const CONTRAST: f64 = 3.0;
/// The part of its work that a full node gives up in one plan.
const RELIEF: f64 = 0.4;
/// A node with less than this part of the mean work is nearly empty.
const EMPTY: f64 = 0.5;
/// A node may be filled to so many times the mean.
const HEADROOM: f64 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Why {
    Relieve,
    Fill,
}

/// The nodes are places in the list of loads.
#[derive(Debug)]
pub(super) struct Move<'a> {
    pub tenant: &'a TenantLoad,
    pub from: usize,
    pub to: usize,
    pub why: Why,
}

struct Planner<'a> {
    loads: &'a [&'a Load],
    long_wait_s: f64,
    mean: f64,
    /// Each node's, after the moves so far.
    work: Vec<f64>,
    movable: Vec<Vec<&'a TenantLoad>>,
    moves: Vec<Move<'a>>,
}

/// A node can be full only if its messages wait longer than `long_wait_s`.
pub(super) fn plan<'a>(
    loads: &'a [&'a Load],
    long_wait_s: f64,
    may_move: impl Fn(&TenantLoad) -> bool,
) -> Vec<Move<'a>> {
    let work = Vec::from_iter(loads.iter().map(|load| load.work));
    let movable = loads.iter().map(|load| load.busiest.iter().filter(|it| may_move(it)).collect()).collect();
    let mean = work.iter().sum::<f64>() / loads.len() as f64;
    let mut planner = Planner { loads, long_wait_s, mean, work, movable, moves: Vec::new() };
    let mut nodes = Vec::from_iter(0..loads.len());
    nodes.sort_by(|&a, &b| loads[b].wait_s.total_cmp(&loads[a].wait_s));
    nodes.iter().for_each(|&node| planner.relieve(node));
    planner.fill();
    planner.moves
}

impl<'a> Planner<'a> {
    fn is_calm(&self, node: usize) -> bool {
        self.loads[node].wait_s <= self.long_wait_s
    }

    /// A node that has been full is not filled to that again, however calm it has become.
    fn has_room(&self, node: usize, tenant: &TenantLoad) -> bool {
        self.loads[node].full_at.is_none_or(|full| self.work[node] + tenant.work <= full / 2.0)
    }

    fn shift(&mut self, tenant: &'a TenantLoad, from: usize, to: usize, why: Why) {
        self.movable[from].retain(|it| it.key != tenant.key);
        self.work[from] -= tenant.work;
        self.work[to] += tenant.work;
        self.moves.push(Move { tenant, from, to, why });
    }

    fn relieve(&mut self, from: usize) {
        if self.is_calm(from) {
            return;
        }
        let Load { wait_s, work, .. } = *self.loads[from];
        let is_better = |&to: &usize| self.is_calm(to) && self.loads[to].wait_s * CONTRAST <= wait_s;
        let better = Vec::from_iter((0..self.loads.len()).filter(is_better));
        for tenant in self.movable[from].clone() {
            // One that is most of its node's work would only take the waits with it, so its neighbours leave instead.
            let limit = (HEADROOM * self.mean).max(0.8 * self.work[from]);
            let fits = |&&to: &&usize| self.has_room(to, tenant) && self.work[to] + tenant.work <= limit;
            let to = better.iter().filter(fits).min_by(|&&a, &&b| self.work[a].total_cmp(&self.work[b]));
            if let Some(&to) = to.filter(|_| self.work[from] > (1.0 - RELIEF) * work) {
                self.shift(tenant, from, to, Why::Relieve);
            }
        }
    }

    /// Each move is from the node with the most work that can give any, to the empty one with the least.
    fn fill(&mut self) {
        let is_empty = |&node: &usize| self.is_calm(node) && self.loads[node].work < EMPTY * self.mean;
        let (mut takers, mut givers): (Vec<_>, Vec<_>) = (0..self.loads.len()).partition(is_empty);
        while let Some(to) = takers.iter().copied().min_by(|&a, &b| self.work[a].total_cmp(&self.work[b])) {
            givers.sort_by(|&a, &b| self.work[b].total_cmp(&self.work[a]));
            let found = givers.iter().take_while(|&&from| self.work[from] > self.mean).find_map(|&from| {
                let most = (self.mean - self.work[to]).min((self.work[from] - self.work[to]) / 2.0) * 1.001;
                let fits = |it: &&&TenantLoad| it.work <= most && self.has_room(to, it);
                self.movable[from].iter().find(fits).map(|&tenant| (tenant, from))
            });
            match found {
                Some((tenant, from)) => self.shift(tenant, from, to, Why::Fill),
                None => takers.retain(|&it| it != to),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: f64 = 1e-3;
    const CALM: f64 = 1e-4;

    fn node(wait_s: f64, tenants: &[f64]) -> Load {
        let tenant = |&work| TenantLoad {
            key: hex::encode(crate::secrets::random::<8>()),
            work,
            ..TenantLoad::default()
        };
        let busiest = tenants.iter().map(tenant).collect();
        Load { wait_s, work: tenants.iter().sum(), busiest, ..Load::default() }
    }

    /// Each move's work, source and destination.
    fn moves(loads: &[Load]) -> Vec<(f64, usize, usize)> {
        let loads = Vec::from_iter(loads);
        plan(&loads, LONG, |_| true).iter().map(|it| (it.tenant.work, it.from, it.to)).collect()
    }

    #[test]
    fn a_new_node_gets_its_share_from_each_of_the_others() {
        let old = || node(CALM, &[1.0; 8]);
        let mut moves = moves(&[old(), old(), old(), node(CALM, &[])]);
        moves.sort_by_key(|it| it.1);
        assert_eq!(moves, [0, 0, 1, 1, 2, 2].map(|from| (1.0, from, 3)));
    }

    #[test]
    fn a_starved_node_gives_tenants_up_though_it_has_no_more_than_the_others() {
        let moves = moves(&[node(CALM, &[1.0; 10]), node(0.02, &[1.0; 10]), node(CALM, &[1.0; 10])]);
        assert_eq!(moves, [0, 2, 0, 2].map(|to| (1.0, 1, to)));
    }

    #[test]
    fn nothing_moves_where_no_move_would_help() {
        assert_eq!(moves(&[node(CALM, &[1.0; 12]), node(LONG, &[1.0; 8]), node(CALM, &[1.0; 6])]), []);
        assert_eq!(moves(&[node(0.5, &[1.0; 9]), node(0.1, &[1.0; 9]), node(0.02, &[])]), []);
        assert_eq!(moves(&[node(0.5, &[9.0]), node(CALM, &[])]), []);
        assert_eq!(moves(&[node(CALM, &[]), node(CALM, &[])]), []);
        assert_eq!(moves(&[]), []);
    }

    #[test]
    fn a_hot_tenant_stays_and_its_neighbours_leave() {
        let moves = moves(&[node(0.1, &[50.0, 1.0, 1.0]), node(CALM, &[1.0]), node(CALM, &[1.0])]);
        assert_eq!(moves, [(1.0, 0, 1), (1.0, 0, 2)]);
    }

    #[test]
    fn two_hot_tenants_part() {
        let mut loads = vec![node(CALM, &[1.0]); 20];
        loads[5] = node(0.1, &[50.0, 50.0]);
        assert_eq!(moves(&loads), [(50.0, 5, 0)]);
    }

    #[test]
    fn a_node_that_was_relieved_is_not_taken_for_a_new_one() {
        let weak = Load { full_at: Some(3.0), ..node(CALM, &[1.0]) };
        assert_eq!(moves(&[node(CALM, &[1.0; 12]), node(CALM, &[1.0; 12]), weak]), []);
    }
}
