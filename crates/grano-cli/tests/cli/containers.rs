//! What container platforms do to a node's variables, files and names.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use rustix::process::Signal;

use crate::site::Site;

#[test]
fn an_empty_variable_counts_as_unset() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.sh("rm node0.log");
    site.start_after(
        "export GRANO_LOG= GRANO_ADMIN= GRANO_CONFIG=' ' GRANO_SEEDS= GRANO_VOLUME= GRANO_ADVERTISE=",
        0,
    );
    site.await_ready(0);
    for blank in ["GRANO_ADMIN", "GRANO_CONFIG", "GRANO_SEEDS"] {
        let mut status = site.command("status");
        status.current_dir(site.path("node0")).env("GRANO_CONFIG", ".").env(blank, "");
        assert!(status.output().unwrap().status.success(), "{blank}");
    }
    site.stop(0, Signal::TERM);
    assert!(site.read("node0.log").contains("serving"));
}

#[test]
fn a_log_level_in_the_environment_overrides_the_setting_or_is_refused() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.sh("rm node0.log");
    site.start_after("export GRANO_LOG=WARN", 0);
    site.await_ready(0);
    site.stop(0, Signal::TERM);
    assert!(!site.read("node0.log").contains("INFO"));
    site.start_after("export GRANO_LOG=warning", 0);
    site.await_exit(0).fails(78, "GRANO_LOG is \"warning\", which is not a log level");
}

#[test]
fn a_node_starts_on_a_volume_that_was_opened_to_its_own_group() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.sh("chmod -R g+rwX node0");
    site.start(0);
    site.await_ready(0);
    site.run("call plan.ticket read").text();
    site.sh("chmod o+r node0/node.key");
    site.run("id").fails(78, "chmod 600");
}

#[test]
fn a_node_with_a_name_listens_for_both_kinds_of_address() {
    let site = Site::empty();
    site.run("init node0 -a a.internal:7100").text();
    assert!(site.read("node0/grano.toml").contains("listen = \"*:7100\""));
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.set(0, "listen", "\"*:0\"");
    site.start(0);
    site.await_ready(0);
    let admin: toml::Table = site.read("node0/admin.cap").parse().unwrap();
    let port: u16 = admin["node"].as_str().unwrap().rsplit(':').next().unwrap().parse().unwrap();
    for host in ["127.0.0.1", "::1"] {
        let exists = std::net::UdpSocket::bind((host, 0)).is_ok();
        assert_eq!(std::net::TcpStream::connect((host, port)).is_ok(), exists, "{host}");
    }
}

#[test]
fn a_node_takes_its_addresses_from_the_environment_and_its_tickets_follow() {
    let mut site = Site::running(3);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.start_after("export GRANO_ADVERTISE=nowhere", 0);
    site.await_exit(0).fails(78, "GRANO_ADVERTISE: `nowhere` is not HOST:PORT");
    let (address, metrics) = (site.address(7), site.metrics_address(7));
    site.start_after(
        &format!("export GRANO_LISTEN={address} GRANO_ADVERTISE={address} GRANO_METRICS={metrics}"),
        0,
    );
    site.await_ready(7);
    site.run("call plan.ticket append moved").text();
    let admin = |line: &str| site.run(&format!("--admin node0/admin.cap {line}"));
    assert!(admin("status --json").json()["id"].as_str().unwrap().ends_with(&address));
    admin(&format!("readdress {}", site.address(8))).fails(78, "set GRANO_ADVERTISE");
}

#[test]
fn systemd_hears_that_a_node_is_ready_only_once_it_is_and_again_after_a_restart() {
    let mut site = Site::running(3);
    (0..3).for_each(|node| site.stop(node, Signal::KILL));
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    let next = || {
        let mut message = [0; 4096];
        let length = systemd.recv(&mut message).unwrap();
        let message = String::from_utf8(message[..length].to_vec()).unwrap();
        assert!(!message.contains("STOPPING"));
        message
    };
    site.start_after("export NOTIFY_SOCKET=$PWD/notify", 0);
    let alone = next();
    assert!(alone.starts_with("STATUS=") && !alone.contains("READY"), "{alone}");
    (1..3).for_each(|node| site.start(node));
    while !next().starts_with("READY=1") {}
    site.run("tenant add carol").text();
    (0..3).for_each(|node| site.await_ready(node));
    site.run(&format!("-c node1 fleet restart {}", site.address(0))).text();
    while !next().starts_with("READY=1") {}
}

#[test]
fn readiness_reaches_an_abstract_socket_that_comes_late() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    let name = format!("grano-test-{}", site.address(0));
    site.start_after(&format!("export NOTIFY_SOCKET=@{name}"), 0);
    site.await_ready(0);
    let manager = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    manager.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut heard = [0; 512];
    while !heard.starts_with(b"READY=1\n") {
        manager.recv(&mut heard).unwrap();
    }
}
