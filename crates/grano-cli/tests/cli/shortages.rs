//! A node that is short of a port, of descriptors, of memory or of disk.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, prlimit, setrlimit};
use tokio::time::timeout;

use crate::site::{Ran, Site, get};

#[track_caller]
fn assert_restarted_by_systemd(ran: Ran, saying: &str) {
    let unit = include_str!("../../../../packaging/grano.service");
    let setting = |name| unit.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
    assert!(ran.code != 0 && ran.stderr.contains(saying), "{ran:?}");
    assert!(
        setting("RestartPreventExitStatus=").split(' ').all(|code| code != ran.code.to_string()),
        "{ran:?}"
    );
    assert_eq!([setting("Restart="), setting("StartLimitIntervalSec=")], ["on-failure", "0"]);
}

/// A stopped node with a document, and its three ports.
fn site_with_ocapn() -> (Site, [String; 3]) {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.set(0, "ocapn", &format!("{{ listen = \"{}\" }}", site.address(9)));
    let ports = [site.metrics_address(0), site.address(9), site.address(0)];
    (site, ports)
}

#[test]
fn a_busy_port_is_tried_again_but_a_wrong_configuration_is_not() {
    let (mut site, ports) = site_with_ocapn();
    for port in ports {
        let _busy = TcpListener::bind(port).unwrap();
        site.sh("rm node0.log");
        site.start(0);
        assert_restarted_by_systemd(site.await_exit(0), "in use");
    }
    site.start(0);
    site.await_ready(0);
    site.run("call plan.ticket read").text();
    site.stop(0, Signal::TERM);
    site.set(0, "ocapn", &format!("{{ listen = \"{}\", max_connections = 0 }}", site.address(9)));
    site.start(0);
    site.await_exit(0).fails(78, "max_connections");
}

#[test]
fn a_node_whose_ledger_has_failed_exits() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.run("call files.ticket put small kept").text();
    site.stop(0, Signal::TERM);
    site.start_after("trap '' XFSZ", 0);
    site.await_ready(0);
    let limit = Some(1 << 20);
    prlimit(Some(site.pid(0)), Resource::Fsize, Rlimit { current: limit, maximum: limit }).unwrap();
    let mut noise = vec![0; 4 << 20];
    getrandom::fill(&mut noise).unwrap();
    assert_ne!(site.pipe(&noise, "call files.ticket put big @-").code, 0);
    assert_restarted_by_systemd(site.await_exit(0), "File too large");

    site.start(0);
    site.await_ready(0);
    assert_eq!(site.run("call files.ticket get small").text(), "kept");
}

#[test]
fn idle_connections_take_neither_the_descriptors_nor_the_ports() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (mut site, ports) = site_with_ocapn();
    site.start_after("ulimit -n 1024", 0);
    site.await_ready(0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let descriptors = format!("/proc/{}/fd", site.pid(0).as_raw_nonzero());
    for port in ports {
        let mut idle = Vec::new();
        for _ in 0..17 {
            // In waves that fit a listener's backlog. A port that takes no more leaves them waiting.
            let connect =
                async |_| timeout(Duration::from_millis(100), tokio::net::TcpStream::connect(&port)).await;
            idle.extend(runtime.block_on(join_all((0..60).map(connect))));
            std::thread::sleep(Duration::from_millis(20));
            let open = std::fs::read_dir(&descriptors).unwrap().count();
            assert!(open < 768, "{open} descriptors are open after {} connections to {port}", idle.len());
        }
        site.run("call plan.ticket append line").text();
        site.run("status").text();
        assert_eq!(get(&site.metrics_address(0), "/readyz").unwrap().0, 200);
    }
}

#[test]
fn a_health_check_does_not_wait_behind_idle_connections() {
    let site = Site::running(1);
    let mut idle: Vec<_> = (0..100).map(|_| TcpStream::connect(site.metrics_address(0)).unwrap()).collect();
    assert_eq!(get(&site.metrics_address(0), "/healthz").unwrap().0, 200);
    // Waiting its turn would have taken three rounds of ten seconds. The oldest were dropped instead.
    assert!(site.run("status --json").json()["uptime_s"].as_f64().unwrap() < 30.0);
    idle[0].set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    assert_eq!(idle[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_large_file_reaches_keepers_with_the_smallest_memory_budget() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "share", "files");
    for keeper in [1, 2] {
        site.stop(keeper, Signal::TERM);
        site.set(keeper, "memory_budget", "16000000");
        site.start(keeper);
        site.await_ready(keeper);
    }
    site.pipe(&vec![b'x'; 7_000_000], "call files.ticket put large @-").text();
}

#[test]
fn a_start_on_a_disk_that_takes_no_more_exits_as_for_any_unusable_disk() {
    let mut site = Site::empty();
    site.run(&format!("init node0 -a {}", site.address(0))).text();
    site.set(0, "metrics", "false");
    site.start_after("trap '' XFSZ && ulimit -f 64", 0);
    site.await_exit(0).fails(74, "File too large");
}
