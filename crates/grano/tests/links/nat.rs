//! Homes behind NAT. The test's machine stands for the internet, with servers at 203.0.113.1 to 3.

use std::os::fd::AsFd;

use grano::{NodeBuilder, Result};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::machine::run;
use crate::support::Site;

pub fn build_internet() {
    run("mount -t tmpfs none /run; echo 1 >/proc/sys/net/ipv4/ip_forward");
    run("for host in 1 2 3; do ip address add 203.0.113.$host/32 dev lo; done");
}

/// Starts a node behind a router of its own, which gives each flow a random port and lets only replies in.
pub async fn start_at_home(home: u8, builder: NodeBuilder) -> Result<Site> {
    run(&format!(
        "ip netns add router{home}; ip netns add home{home}
        ip link add name line{home} type veth peer name wan netns router{home}
        ip address add 192.0.2.254 peer 192.0.2.{home} dev line{home}; ip link set line{home} up
        ip netns exec router{home} sh -ec '
            ip link add name lan type veth peer name lan netns home{home}
            ip address add 192.0.2.{home} peer 192.0.2.254 dev wan; ip link set wan up
            ip address add 192.168.1.1/24 dev lan; ip link set lan up
            ip route add default via 192.0.2.254; echo 1 >/proc/sys/net/ipv4/ip_forward'
        ip netns exec home{home} sh -ec '
            ip link set lo up; ip address add 192.168.1.2/24 dev lan; ip link set lan up
            ip route add default via 192.168.1.1'"
    ));
    map_ports(home, 0);
    let (started, site) = tokio::sync::oneshot::channel();
    // The node's threads inherit this one's namespace.
    std::thread::spawn(move || {
        let namespace = std::fs::File::open(format!("/run/netns/home{home}")).unwrap();
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        runtime.unwrap().block_on(async {
            _ = started.send(Site::at("0.0.0.0:0", builder).await);
            std::future::pending::<()>().await
        })
    });
    site.await.unwrap()
}

/// With a new `zone` the router forgets its flows, as if it had restarted.
pub fn map_ports(home: u8, zone: u8) {
    run(&format!(
        "ip netns exec router{home} nft 'flush ruleset; table ip router {{
            chain flows {{ type filter hook prerouting priority raw; ct zone set {zone}; }}
            chain out {{ type nat hook postrouting priority srcnat; oifname wan masquerade fully-random; }}
            chain in {{ type filter hook forward priority 0; iifname wan ct state != established drop; }}
        }}'"
    ));
}
