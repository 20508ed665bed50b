//! What several threads do to a node: each can be held up between any two of its steps, while the others go on.
//!
//! A thread is held up in one of two ways. An *errand*, which one link has left for the next, is kept and carried
//! later, in any order. Or a real [`Thread`] runs some of the node's jobs, and stops between two holds of a lock.

mod workers;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::{WorkerId, as_worker, probe};

use crate::held_up::{self, HeldUp, MOST_HELD, Stretch, Thread};
use crate::world::World;

/// At random.
impl World {
    /// From now on threads are held up at random, for up to 25 ms at a time. That must break nothing.
    pub fn interleave(&mut self) {
        assert!(
            grano_vat::interlude::exist(),
            "a release build holds threads up only with `--features grano-sim/sabotage`"
        );
        self.interleaves = true;
        held_up::adopt_thread(self.shared.clone());
        (0..self.machines.len()).for_each(|node| self.keep_errands(node, true));
    }

    /// From now on, links also seem busy at random to the workers that do not own them.
    pub fn clog_links(&mut self) {
        self.clogs_links = true;
    }

    /// The next of a node's threads that is held up stays so for `span`.
    pub fn stall_thread(&mut self, node: usize, span: Duration) {
        self.disturb(&[node], format_args!("a thread stalls for {span:?}"));
        self.machines[node].held_up.next_span = Some(span);
    }

    /// It draws nothing in a world of one worker.
    pub(crate) fn any_worker(&mut self) -> WorkerId {
        WorkerId(if self.setup.workers > 1 { self.rng.u8(..self.setup.workers as u8) } else { 0 })
    }

    fn end_of_hold_up(&mut self, node: usize) -> Duration {
        let span = self.machines[node].held_up.next_span.take();
        self.now() + span.unwrap_or_else(|| Duration::from_micros(100 << self.rng.u32(..9)))
    }

    /// Takes a few steps of a node's threads, between those of its other work.
    pub(crate) fn step_threads(&mut self, node: usize) {
        self.resume_due(node, |rng| rng.usize(..8));
        let (worker, reader) = (self.any_free_worker(node), self.any_free_worker(node));
        self.read_on(node, reader);
        if self.clogs_links && self.rng.bool() {
            self.run_beside_busy_links(node, worker);
        }
        let machine = &self.machines[node];
        let has_jobs = || as_worker(worker, || machine.vat.has_jobs());
        if machine.held_up.threads.len() < MOST_HELD && self.rng.u8(..4) == 0 && has_jobs() {
            let (jobs, interludes) = (self.rng.usize(1..4), self.rng.usize(..10));
            // The world itself needs the first worker's lock at every step, and the reader's.
            let with_lock = (worker != WorkerId(0) && worker != machine.reader).then_some((node, worker));
            if self.start_thread(node, worker, jobs, Stretch { interludes, with_lock }) {
                let until = self.end_of_hold_up(node);
                self.machines[node].held_up.threads.last_mut().expect("it has stopped").0 = until;
            }
        }
        self.carry_some(node);
    }

    fn run_beside_busy_links(&mut self, node: usize, worker: WorkerId) {
        self.note_step(node, format_args!("its links seem busy"));
        let vat = self.machines[node].vat.clone();
        as_worker(worker, || vat.links().feign_busy_links());
        for _ in 0..self.rng.usize(1..20) {
            as_worker(worker, || vat.run(1));
            assert_eq!(as_worker(worker, || probe::misplaced_steps(&vat)), None);
        }
    }

    fn resume_due(&mut self, node: usize, interludes: fn(&mut fastrand::Rng) -> usize) {
        let now = self.now();
        let due: Vec<_> = self.machines[node].held_up.threads.extract_if(.., |it| it.0 <= now).collect();
        for (_, thread) in due {
            self.note_step(node, format_args!("a thread goes on"));
            if thread.go_on(&self.shared.lock_holder, Stretch::unlocked(interludes(&mut self.rng))) {
                self.note_step(node, format_args!("it is held up again"));
                let until = self.end_of_hold_up(node);
                self.machines[node].held_up.threads.push((until, thread));
            }
        }
    }

    fn carry_some(&mut self, node: usize) {
        if self.machines[node].held_up.errands_until.is_some_and(|until| self.now() < until) {
            return;
        }
        self.machines[node].held_up.errands_until = None;
        while let count @ 1.. = self.errands(node).len() {
            // Each errand stands for a thread, so they do not pile up.
            match self.rng.usize(..4 + count) {
                0 => {
                    let until = if self.rng.u8(..4) == 0 { self.end_of_hold_up(node) } else { self.now() };
                    return self.machines[node].held_up.errands_until = Some(until);
                }
                1 => _ = as_worker(self.any_free_worker(node), || self.machines[node].vat.run(1)),
                _ => {
                    let index = self.rng.usize(..count);
                    self.carry_errand(node, index);
                }
            }
        }
    }

    /// Ends a node's threads, which has been killed.
    pub(crate) fn kill_threads(&mut self, node: usize) {
        let HeldUp { threads, .. } = std::mem::take(&mut self.machines[node].held_up);
        self.shared.lock_holder.free_lock();
        threads.into_iter().for_each(|(_, thread)| thread.kill());
        self.keep_errands(node, false);
    }

    fn note_step(&self, node: usize, step: std::fmt::Arguments<'_>) {
        self.shared.shadow.lock().log(format_args!("  node {node}: {step}"));
        self.machines[node].env.woken.store(true, Relaxed);
    }

    /// Returns whether it has stopped before its end.
    fn start_thread(&mut self, node: usize, worker: WorkerId, jobs: usize, stretch: Stretch) -> bool {
        self.note_step(node, format_args!("a thread starts"));
        let vat = self.machines[node].vat.clone();
        let thread = Thread::new(self.shared.clone(), move || _ = as_worker(worker, || vat.run(jobs)));
        let has_stopped = thread.go_on(&self.shared.lock_holder, stretch);
        self.note_step(
            node,
            format_args!("it is held up: {has_stopped}, lock held: {:?}", self.shared.lock_holder.place()),
        );
        self.machines[node].held_up.threads.extend(has_stopped.then_some((Duration::MAX, thread)));
        has_stopped
    }
}

/// Step by step.
impl World {
    /// Has a node keep its errands from now on, or else carry them all.
    pub fn keep_errands(&mut self, node: usize, keeps: bool) {
        let machine = &self.machines[node];
        machine.workers().for_each(|worker| as_worker(worker, || machine.vat.links().hold_errands(keeps)));
        machine.env.woken.store(true, Relaxed);
    }

    /// The kinds of those that it keeps.
    pub fn errands(&self, node: usize) -> Vec<&'static str> {
        self.kept_errands(node).map(|(_, _, kind)| kind).collect()
    }

    fn kept_errands(&self, node: usize) -> impl Iterator<Item = (WorkerId, usize, &'static str)> {
        self.free_workers(node).flat_map(move |worker| {
            let kinds = as_worker(worker, || self.machines[node].vat.links().held_errands());
            kinds.into_iter().enumerate().map(move |(place, kind)| (worker, place, kind))
        })
    }

    /// Has the first worker take the steps that others have left for its links.
    pub fn empty_trays(&mut self, node: usize) {
        as_worker(WorkerId(0), || self.machines[node].vat.links().empty_trays());
    }

    /// Makes a worker the node's reader, and the owner of every other link. The first keeps the rest.
    pub fn share_links(&mut self, node: usize, worker: WorkerId) {
        self.machines[node].reader = worker;
        as_worker(worker, || self.machines[node].vat.links().carry_each(|place| place % 2 == 1));
    }

    /// Carries one of the errands that a node keeps.
    pub fn carry_errand(&mut self, node: usize, index: usize) {
        self.note_step(node, format_args!("errand {index} of {:?}", self.errands(node)));
        let (worker, place, _) = self.kept_errands(node).nth(index).expect("that errand is kept");
        as_worker(worker, || self.machines[node].vat.links().carry_errand(place));
    }

    /// Moves a node's links to a worker, unless the runtime would wait.
    pub fn read_on(&mut self, node: usize, worker: WorkerId) {
        let machine = &mut self.machines[node];
        if worker != machine.reader && !as_worker(machine.reader, || machine.vat.has_results()) {
            machine.reader = worker;
            // At random the first keeps every other link, so that the two have errands for each other.
            let is_kept = |place| self.interleaves && place % 2 == 0;
            as_worker(WorkerId(0), || machine.vat.links().carry_each(|_| true));
            as_worker(worker, || machine.vat.links().carry_each(|place| !is_kept(place)));
        }
    }

    /// Lets `span` pass while a node stands still. It then reads what has come, and runs nothing.
    pub fn only_read(&mut self, node: usize, span: Duration) {
        self.machines[node].paused_until = self.now() + span;
        self.advance(span);
        self.receive(node);
        self.note_step(node, format_args!("has read"));
    }

    /// Has a thread run a node's jobs, and holds it up after that many interludes. Returns false if it ends first.
    pub fn hold_thread(&mut self, node: usize, interludes: usize) -> bool {
        self.start_thread(node, self.machines[node].reader, usize::MAX, Stretch::unlocked(interludes))
    }

    /// Lets each of a node's threads go on to its next interlude. Returns whether any is left.
    pub fn nudge_threads(&mut self, node: usize) -> bool {
        self.note_step(node, format_args!("its threads take a step"));
        let threads = &mut self.machines[node].held_up.threads;
        threads.retain(|(_, thread)| thread.go_on(&self.shared.lock_holder, Stretch::unlocked(0)));
        !threads.is_empty()
    }

    /// Lets them go on to their ends.
    pub fn release_threads(&mut self, node: usize) {
        let held_up = &mut self.machines[node].held_up;
        held_up.threads.iter_mut().for_each(|(until, _)| *until = Duration::ZERO);
        (held_up.errands_until, held_up.next_span) = (None, None);
        self.resume_due(node, |_| usize::MAX);
    }
}
