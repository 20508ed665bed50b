//! What container platforms do to a node's variables, files and names.

use rustix::process::Signal;

use crate::site::Site;

#[test]
fn an_empty_variable_counts_as_unset() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.sh("rm node0.log");
    site.start_after("export GRANO_LOG= GRANO_ADMIN= GRANO_CONFIG=' ' GRANO_SEEDS=", 0);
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
