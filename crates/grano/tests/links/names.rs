//! Names resolve as they do for other programs, and those that never do hold up nothing else.

use std::time::Duration;

use grano::Node;

use crate::machine::{limit_open_files, on_own_machine};
use crate::nameserver::{Answer, configure, serve};
use crate::support::{Site, nobody_at};

/// Only `carol.test` gets an answer. Any other look-up takes three leases.
fn answer_only_for_carol() {
    configure("nameserver 127.0.0.53\nsearch .\noptions timeout:30 attempts:1\n");
    serve("127.0.0.53", |name| match name {
        "carol.test" => Answer::Loopback(1, Duration::ZERO),
        _ => Answer::Silence,
    });
}

/// Dials `count` nodes that each have `names` names, none of which resolves.
async fn dial_the_nameless(alice: &Site, count: usize, names: usize) -> impl Sized {
    let contact = |node| nobody_at((0..names).map(|name| format!("n{node}-{name}.test")));
    let dials: Vec<_> = (0..count).map(|node| alice.dial(&contact(node))).collect();
    tokio::time::sleep(Duration::from_secs(1)).await;
    dials
}

#[test]
fn names_that_never_resolve_hold_up_no_other() {
    on_own_machine(async {
        answer_only_for_carol();
        let (alice, carol) = (Site::start().await?, Site::start().await?);
        let _dials = dial_the_nameless(&alice, 160, 8).await;
        alice.dial(&carol.contact_at(&["carol.test"])).await
    });
}

#[test]
fn a_keepers_name_resolves_however_many_others_are_being_looked_up() {
    on_own_machine(async {
        answer_only_for_carol();
        let keeper = Site::start().await?;
        let contact = keeper.contact_at(&["carol.test"]);
        let alice =
            Site::at("127.0.0.1:0", Node::builder().net(|net| net.trusted.push(contact.clone()))).await?;
        let _dials = dial_the_nameless(&alice, 1600, 1).await;
        alice.dial(&contact).await
    });
}

#[test]
fn an_address_or_a_name_beside_one_that_never_resolves_is_dialled() {
    on_own_machine(async {
        answer_only_for_carol();
        let alice = Site::start().await?;
        for hosts in [["dead.test", "127.0.0.1"], ["127.0.0.1", "dead.test"], ["dead.test", "carol.test"]] {
            let carol = Site::start().await?;
            alice.dial(&carol.contact_at(&hosts)).await?;
        }
        Ok(())
    });
}

#[test]
fn servers_and_search_domains_are_tried_in_their_order() {
    on_own_machine(async {
        configure("nameserver 127.0.0.53\nnameserver 127.0.0.54\nsearch first.test second.test\n");
        serve("127.0.0.53", |name| match name {
            "carol.first.test" => Answer::Loopback(1, Duration::from_millis(50)),
            "carol.second.test" => Answer::Loopback(2, Duration::ZERO),
            _ => Answer::NoSuchName,
        });
        serve("127.0.0.54", |_| Answer::NoSuchName);
        let alice = Site::start().await?;
        for name in ["carol.first.test", "carol"] {
            let carol = Site::start().await?;
            alice.dial(&carol.contact_at(&[name])).await?;
        }
        Ok(())
    });
}

#[test]
fn a_giver_whose_names_never_resolve_leaves_room_for_the_node_and_for_other_givers() {
    on_own_machine(async {
        answer_only_for_carol();
        limit_open_files(Some(256));
        let bob = Site::start().await?;
        limit_open_files(None);
        let named = |port, name: String| async move {
            Site::at(&format!("127.0.0.1:{port}"), Node::builder().advertise(format!("{name}:{port}"))).await
        };
        let hosts = (0..70).map(|index| named(7000 + index, format!("n{index}.example.com")));
        let hosts = futures_util::future::try_join_all(hosts).await?;
        let contacts = hosts.iter().map(|host| host.contact_at(&["127.0.0.1"]));
        let mallory =
            Site::at("127.0.0.1:0", Node::builder().net(|net| net.trusted.extend(contacts))).await?;
        let (bobs, mut visits) = (mallory.mirror_at(&bob).await?, Vec::new());
        for host in &hosts {
            visits.push(bobs.visit(mallory.mirror_at(host).await?));
        }
        bobs.echo(grano::Bytes::new()).await?;

        let (alice, carol) = (Site::start().await?, named(8000, "carol.test".into()).await?);
        alice.mirror_at(&bob).await?.visit(alice.mirror_at(&carol).await?).await?;
        bob.dial(&Site::start().await?.contact_at(&["carol.test"])).await
    });
}

#[test]
fn look_ups_leave_most_open_files_to_the_program() {
    on_own_machine(async {
        // A look-up keeps a socket for each server that it has asked.
        let servers = ["127.0.0.53", "127.0.0.54", "127.0.0.55"];
        servers.into_iter().for_each(|address| serve(address, |_| Answer::Silence));
        configure(
            &(servers.map(|it| format!("nameserver {it}\n")).concat() + "search .\noptions timeout:1\n"),
        );
        limit_open_files(Some(1024));
        let (alice, mut most) = (Site::start().await?, 0);
        let _dials = dial_the_nameless(&alice, 300, 1).await;
        for _ in 0..30 {
            most = most.max(std::fs::read_dir("/proc/self/fd")?.count());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!(most < 256, "{most} files were open");
        Ok(())
    });
}
