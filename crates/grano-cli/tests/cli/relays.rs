//! An operator mints a relay's ticket, and another node is reached through it.

use rustix::process::Signal;

use crate::site::{Site, eventually, get};

fn guests(site: &Site, index: usize) -> bool {
    get(&site.metrics_address(index), "/metrics")
        .is_some_and(|page| page.1.contains("\ngrano_relay_guests 1\n"))
}

#[test]
fn a_node_is_reached_through_its_relay_and_then_through_that_ones_keeper_until_the_ticket_is_revoked() {
    let (mut servers, mut home) = (Site::running(3), Site::running(1));
    servers.run("tenant add ops").text();
    servers.run("ticket mint ops relay guests=none").fails(1, "is not a relay's quota");
    let ticket = servers.run("ticket mint ops relay guests=10").text();

    home.stop(0, Signal::TERM);
    // Nothing listens there.
    home.set(0, "advertise", &format!("[{:?}]", home.address(9)));
    home.set(0, "relays", r#"["relay.ticket"]"#);
    home.run("node").fails(78, "relay.ticket");
    std::fs::write(home.path("node0/relay.ticket"), &ticket).unwrap();
    home.start(0);
    home.await_ready(0);
    home.furnish("node0", "carol", "document", "plan");
    eventually("it has attached", || guests(&servers, 0));
    home.run("call plan.ticket append Relayed.").text();

    servers.stop(0, Signal::KILL);
    eventually("it has attached to a keeper", || guests(&servers, 1) || guests(&servers, 2));
    assert_eq!(home.run("call plan.ticket read").text().trim(), "Relayed.");

    let keeper = if guests(&servers, 1) { 1 } else { 2 };
    servers.run(&format!("-c node{keeper} ticket revoke ops {ticket}")).text();
    assert_ne!(home.run("call plan.ticket read").code, 0);
}

#[test]
fn a_guest_needs_no_address_of_its_own_and_its_id_names_its_relay() {
    let (server, mut home) = (Site::running(1), Site::running(1));
    server.run("tenant add ops").text();
    std::fs::write(home.path("node0/relay.ticket"), server.run("ticket mint ops relay default").text())
        .unwrap();
    home.stop(0, Signal::TERM);
    home.set(0, "advertise", "[]");
    home.set(0, "relays", r#"["relay.ticket"]"#);
    home.start(0);
    home.await_ready(0);

    let id = home.run("id").text();
    assert!(id.trim().ends_with(&format!("@via:{}", server.address(0))), "{id}");
    assert!(home.run("status --json").text().contains(&format!("{:?}", id.trim())));
    home.furnish("node0", "carol", "document", "plan");
    eventually("it has attached", || guests(&server, 0));
    home.run("call plan.ticket append Relayed.").text();
}

#[test]
fn a_guest_is_ready_only_while_a_relay_has_it_attached() {
    let (mut server, mut home) = (Site::running(1), Site::running(1));
    server.run("tenant add ops").text();
    let ticket = server.run("ticket mint ops relay default").text();
    std::fs::write(home.path("node0/relay.ticket"), &ticket).unwrap();
    server.stop(0, Signal::TERM);
    home.stop(0, Signal::TERM);
    home.set(0, "advertise", "[]");
    home.set(0, "relays", r#"["relay.ticket"]"#);
    home.start(0);
    let await_unready = || {
        eventually("it says that it has no relay", || {
            get(&home.metrics_address(0), "/readyz")
                .is_some_and(|(code, text)| code == 503 && text.contains("cannot attach to a relay"))
        });
    };
    await_unready();
    home.furnish("node0", "carol", "document", "plan");

    server.start(0);
    home.await_ready(0);
    home.run("call plan.ticket append Relayed.").text();

    server.run(&format!("ticket revoke ops {ticket}")).text();
    await_unready();
    assert!(String::from_utf8_lossy(&home.run("status").stdout).contains("cannot attach to a relay"));
}

#[test]
fn a_guest_is_not_ready_while_its_relay_is_where_its_tickets_do_not_lead() {
    let (servers, mut home) = (crate::census::fleet(3, false), Site::running(1));
    servers.run("tenant add ops").text();
    let ticket = servers.run("ticket mint ops relay default").text();
    std::fs::write(home.path("node0/relay.ticket"), ticket).unwrap();
    home.stop(0, Signal::TERM);
    home.set(0, "advertise", "[]");
    home.set(0, "relays", r#"["relay.ticket"]"#);
    home.start(0);
    home.await_ready(0);

    servers.run(&format!("tenant move ops {}", servers.address(1))).text();
    eventually("it says so", || {
        get(&home.metrics_address(0), "/readyz")
            .is_some_and(|(code, text)| code == 503 && text.contains("a new ticket"))
    });
    servers.run(&format!("-c node1 tenant move ops {}", servers.address(0))).text();
    home.await_ready(0);
}
