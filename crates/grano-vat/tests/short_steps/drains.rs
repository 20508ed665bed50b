//! A drain's poll holds every worker's lock, so it visits only the tenants and senders that it has news of.

use grano_vat::{Cap, PEERS_AT_ONCE, Payload, Progress, TICK, Tenure};

use crate::doc::keep;
use crate::net::{GATEWAY, HOST, Net};
use crate::{has_grown, longest_step};

#[test]
fn a_poll_costs_the_same_however_many_tenants_have_no_work() {
    let [few, many] = [200, 2000].map(|count| {
        let mut net = Net::new();
        let (moving, staying) = (net.peers(HOST, count), net.peers(HOST, count));
        let vat = net.nodes[HOST].vat.clone();
        let roots =
            [&moving[..], &staying].concat().into_iter().map(|it| it.root_of(&vat.contact(), it.key()));
        let roots: Vec<Cap> = roots.collect();
        // Each has had work, and one still has.
        roots.iter().for_each(|root| root.send(Payload::call("ping")).unwrap());
        roots[0].send(keep(&roots[0])).unwrap();
        net.flow();
        let pause = net.shelf(HOST).references.pop().unwrap().pause();
        roots[0].send(Payload::call("ping")).unwrap();

        let mut drain = vat.begin_move(Tenure::new(), &moving);
        while drain.is_slicing() {
            assert_eq!(drain.poll(), Progress::Working);
        }
        let longest = longest_step(|| assert_eq!(drain.poll(), Progress::Working));
        assert_eq!(Vec::from_iter(drain.behind().iter().map(|it| it.messages)), [1]);
        drop(pause);
        net.flow();
        assert!((0..3 * count / 200).any(|_| drain.poll() == Progress::Done));
        longest
    });
    assert!(!has_grown(few, many), "a poll went from {few} rows to {many}");
}

#[test]
fn a_poll_costs_the_same_however_many_senders_have_yet_to_answer() {
    let [few, many] = [1000, 4000].map(|count| {
        let mut net = Net::new();
        let (users, tenant) = (net.peers(GATEWAY, count), net.peer(HOST));
        let _docs = net.ask_each(&users, &tenant, "new");
        let mut drain = net.nodes[HOST].vat.begin_move(Tenure::new(), &[tenant]);
        assert_eq!(drain.poll(), Progress::Working);
        let longest = longest_step(|| assert_eq!(drain.poll(), Progress::Working));
        let mut is_done = || {
            net.flow();
            drain.poll() == Progress::Done
        };
        assert!((0..8).any(|_| is_done()), "answers that had come were left for later polls");
        longest
    });
    assert!(!has_grown(few, many), "a poll went from {few} rows to {many}");
}

#[test]
fn a_tick_in_a_hold_costs_the_same_however_many_tenants_move() {
    let [few, many] = [512, 2048].map(|count| {
        let mut net = Net::new();
        let (user, tenants) = ([net.peer(GATEWAY)], net.peers(HOST, count));
        let _docs = Vec::from_iter(tenants.iter().map(|tenant| net.ask_each(&user, tenant, "new")));
        let vat = net.nodes[HOST].vat.clone();
        let mut drain = vat.begin_move(Tenure::new(), &tenants);
        drain.skip_to_hold();
        assert_eq!(drain.poll(), Progress::Working);
        longest_step(|| vat.tick())
    });
    assert!(!has_grown(few, many), "a tick went from {few} rows to {many}");
}

#[test]
fn asking_and_shutting_the_senders_take_steps_of_one_size_however_many_tenants_move() {
    let [few, many] = [512, 2048].map(|count| {
        let mut net = Net::new();
        let (user, tenants) = ([net.peer(GATEWAY)], net.peers(HOST, count));
        let docs = Vec::from_iter(tenants.iter().flat_map(|tenant| net.ask_each(&user, tenant, "new")));
        let (vat, mut drain) = (net.nodes[HOST].vat.clone(), None);
        let mut longest = longest_step(|| drain = Some(vat.begin_move(Tenure::new(), &tenants)));
        let mut drain = drain.unwrap();
        for _asks_then_shuts_gifts_then_all in 0..3 {
            net.flow();
            longest = longest.max(longest_step(|| (0..20).for_each(|_| _ = drain.poll())));
        }
        net.flow();
        assert!(docs.iter().all(|doc| doc.send(Payload::call("ping")).is_err()), "some sender is open");
        assert!((0..100).any(|_| {
            net.flow();
            drain.poll() == Progress::Done
        }));
        longest
    });
    assert!(!has_grown(few, many), "a step went from {few} rows to {many}");
}

#[test]
fn a_tick_in_a_hold_stops_no_other_worker() {
    let mut net = Net::new();
    let (vat, tenants) = (net.nodes[HOST].vat.clone(), net.peers(HOST, 2));
    let mut drain = vat.begin_move(Tenure::new(), &tenants);
    drain.skip_to_hold();
    vat.take_standstills();
    net.wait(3 * TICK);
    assert_eq!(vat.take_standstills().count, 0);
}

#[test]
fn tenants_that_are_freed_together_share_the_steps_that_stop_every_worker() {
    let mut net = Net::new();
    let (vat, tenants) = (net.nodes[HOST].vat.clone(), net.peers(HOST, 20 * PEERS_AT_ONCE));
    vat.remove_moved_peers(&tenants);
    net.flow();
    vat.take_standstills();
    drop(tenants);
    net.flow();
    let steps = vat.take_standstills().count;
    assert!((20..40).contains(&steps), "it took {steps} steps");
}
