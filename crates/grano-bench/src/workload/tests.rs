use super::*;
use crate::clock::SECOND;

const MINIMAL: &str = "peers = 200\nobjects = 6_000\nmsg_rate = 300\nshare_rate = 20\n";

fn with(line: &str) -> anyhow::Result<Workload> {
    Workload::parse(MINIMAL, &[line.to_owned()])
}

#[test]
fn every_shipped_workload_parses() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let files: Vec<_> = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(files.len() >= 10);
    for file in files {
        Workload::read(&file, &[]).unwrap();
    }
}

#[test]
fn defaults_apply_and_windows_text_is_accepted() {
    let workload = Workload::parse(&format!("\u{feff}{}", MINIMAL.replace('\n', "\r\n")), &[]).unwrap();
    assert_eq!((workload.nodes, workload.duration_s, workload.contacts), (10, 60, 100));
    assert_eq!(workload.lifetime_mix[0].mean_s, 300.0);
}

#[test]
fn errors_name_the_key() {
    for line in [
        "colour = 1",
        "peers = 1",
        "community = [50]",
        "community = [50, 0.5, 1]",
        "give_away_prob = 1.5",
        "write_first_prob = -1",
        "narrow_prob = 2",
        "msg_rate = nan",
        "msg_mix = []",
        "lifetime_mix = [[1, -2]]",
        "rtt_ms = [[1, 2], [3, 1]]",
        "loss_bursts = [100, 5]",
        "loss_bursts = [1, 0]",
        "jitter = [10]",
        "jitter = [10, inf]",
        "bottleneck = [0, 40]",
        "nat = [[10], 5]",
        "nat = [[1], 0]",
        "path_mtu = 9000",
        "tcp_only = [10]",
        "path_change_s = 5",
        "path_change_s = 60\npath_mtu = 1280",
        "bursts = [[1, 5, 2, 2], [3, 5, 2, 2]]",
        "faults = [[5, 'melt', [1], 1, 0]]",
        "faults = [[5, 'kill', [10], 1, 0]]",
        "faults = [[5, 'kill', [1], 9, 0], [7, 'pause', [1], 1, 0]]",
    ] {
        let key = line.split(' ').next().unwrap();
        let error = format!("{:#}", with(line).unwrap_err());
        assert!(error.contains(key), "{line} gave {error}");
    }
}

#[test]
fn the_graph_follows_the_seed_and_the_weights() {
    let workload = with("tenant_skew = 0.7\ncommunity = [20, 1]\ncontacts = 30").unwrap();
    let graph = Graph::new(&workload);
    assert_eq!(graph.contacts, Graph::new(&workload).contacts);
    assert_ne!(graph.contacts, Graph::new(&Workload { seed: 1, ..workload.clone() }).contacts);
    assert_eq!(graph.contacts[199].len(), 30);
    assert_eq!(graph.contacts[0].len(), (30.0 * 200.0 * graph.weights[0]).ceil() as usize);
    for peer in 0..200 {
        let hosts = graph.slots_by_host(&workload, peer);
        assert!(hosts.len() < 20 && hosts.iter().all(|&(host, _)| host != peer));
        assert_eq!(hosts.iter().map(|host| host.1).sum::<usize>(), graph.slot_count(&workload, peer));
    }
}

#[test]
fn keepers_are_in_other_sites() {
    let workload = with("rtt_ms = [[1, 2, 3], [2, 1, 4], [3, 4, 1]]").unwrap();
    assert_eq!(workload.keepers_of(0), Some([1, 2]));
    assert_eq!(workload.keepers_of(9), Some([1, 2]));
    assert_eq!(with("nodes = 3").unwrap().keepers_of(2), Some([0, 1]));
    assert_eq!(with("nodes = 2").unwrap().keepers_of(0), None);
}

#[test]
fn faults_affect_peers_age_references_and_take_keepers() {
    let workload = with("faults = [[10, 'kill', [1], 5, 0], [12, 'pause', [2], 1, 0]]").unwrap();
    let schedule = Schedule::new(&workload, 0);
    let affected = |peer, at| schedule.affects(&[peer], at * SECOND, at * SECOND);
    assert_eq!([9, 10, 34, 35].map(|at| affected(11, at)), [false, true, true, false]);
    assert!(affected(0, 12) && !affected(3, 12));
    assert_eq!(schedule.lost_keepers(), [0]);
    let stale = |acquired, now| schedule.is_stale(1, schedule.era(acquired * SECOND), now * SECOND);
    assert_eq!([stale(0, 9), stale(0, 50), stale(14, 50), stale(15, 50)], [false, true, true, false]);
}

#[test]
fn brief_faults_are_harmless_unless_they_add_up_or_run_into_a_worse_one() {
    let harmless = |faults: &str| {
        let workload = with(&format!("faults = [{faults}]")).unwrap();
        let schedule = Schedule::new(&workload, 0);
        (0..workload.faults.len()).map(|fault| schedule.is_harmless(fault)).collect::<Vec<_>>()
    };
    assert_eq!(harmless("[10, 'mute', [1], 4, 0], [16, 'pause', [2], 4, 0]"), [true, true]);
    assert_eq!(
        harmless("[10, 'mute', [1], 2, 0], [12, 'mute', [1], 2, 0], [14, 'mute', [1], 2, 0]"),
        [false; 3]
    );
    assert_eq!(harmless("[10, 'pause', [1], 4, 0], [14, 'kill', [2], 1, 0]"), [false, false]);
    assert_eq!(harmless("[5, 'kill', [2], 20, 0], [10, 'pause', [1], 4, 0]"), [false, true]);
}

#[test]
fn hot_nodes_get_their_part_of_the_weight_and_of_the_others_contacts() {
    let workload = with("hot_nodes = [2, 0.4, 0.6]").unwrap();
    let graph = Graph::new(&workload);
    assert!((graph.weight_of_node(&workload, 0) + graph.weight_of_node(&workload, 1) - 0.4).abs() < 1e-9);
    let contacts = Vec::from_iter(workload.peers_on(5).flat_map(|peer| &graph.contacts[peer as usize]));
    let hot = contacts.iter().filter(|peer| workload.is_on_hot_node(***peer)).count();
    assert!((55..65).contains(&(100 * hot / contacts.len())));
    assert!(with("hot_nodes = [10, 0.4, 0.6]").is_err() && with("hot_nodes = [1, 1.0, 0.6]").is_err());
}
