//! What a command says of the fleet is what its nodes' lists and ledgers say.

use rustix::process::Signal;
use serde_json::json;

use crate::census::{fleet, key};
use crate::fleet::add;
use crate::site::{Site, eventually, get};

fn lists(site: &Site, node: usize, key: &str) -> bool {
    site.run(&format!("-c node{node} fleet list")).stdout.windows(key.len()).any(|it| it == key.as_bytes())
}

#[test]
fn a_node_that_is_restored_beside_an_old_list_catches_up() {
    let mut site = Site::running(3);
    let list = site.read("node1/fleet.toml");
    add(&mut site, 0, 3, 3);
    site.run("-c node1 backup node1.backup").text();
    site.stop(1, Signal::KILL);
    site.sh("rm -r node1/data");
    std::fs::write(site.path("node1/fleet.toml"), list).unwrap();
    site.run("-c node1 restore --live node1.backup").text();
    site.start(1);
    let newcomer = key(&site, 3);
    eventually("it lists the newcomer", || lists(&site, 1, &newcomer));
}

#[test]
fn another_nodes_backup_is_not_restored() {
    let mut site = Site::running(3);
    site.run("-c node1 backup node1.backup").text();
    site.stop(0, Signal::KILL);
    site.sh("rm -r node0/data");
    site.run("restore --live node1.backup").fails(65, &key(&site, 1));
    assert!(!site.path("node0/data").exists());
}

#[test]
fn an_addition_that_was_undone_by_hand_can_be_made_again_on_a_node_that_never_heard_of_it() {
    let mut site = fleet(3, false);
    let adding = format!("fleet add node4 -a {}", site.address(4));
    site.run(&adding).text();
    let late = key(&site, 4);
    site.sh(&format!("sed -i /{late}/d node[012]/fleet.toml"));
    eventually("they have read their files", || (0..3).all(|node| !lists(&site, node, &late)));
    add(&mut site, 0, 3, 3);
    site.run(&format!("-c node3 {adding}")).text();
    assert!((0..4).all(|node| lists(&site, node, &late)));
}

#[test]
fn a_node_that_cannot_save_a_change_is_not_ready_until_it_can() {
    let mut site = fleet(4, false);
    let list = site.read("node1/fleet.toml");
    std::fs::write(site.path("node1/fleet.toml"), "seeds = [").unwrap();
    let [first, second] = [2, 3].map(|node| site.address(node));
    site.run(&format!("fleet add node4 -a {} --keeper {first} --keeper {second}", site.address(4)))
        .fails(1, "not taken");
    let (status, why) = get(&site.metrics_address(1), "/readyz").unwrap();
    assert!(status == 503 && why.contains("cannot save a change to the fleet"), "{why}");
    std::fs::write(site.path("node1/fleet.toml"), list).unwrap();
    site.await_ready(1);
    assert!(lists(&site, 1, &key(&site, 4)));
    site.stop(1, Signal::TERM);
}

#[test]
fn a_retired_node_is_not_added_again() {
    let mut site = fleet(3, false);
    add(&mut site, 0, 3, 3);
    site.run(&format!("-c node3 fleet retire {}", site.address(3))).text();
    site.run(&format!("fleet add node3 -a {}", site.address(3))).fails(65, "has retired");
    assert!(!lists(&site, 0, &key(&site, 3)));
}

#[test]
fn a_home_that_has_lost_its_lease_is_not_said_to_serve() {
    let mut site = Site::running(5);
    site.run("tenant add carol").text();
    [1, 2].into_iter().for_each(|keeper| site.stop(keeper, Signal::KILL));
    eventually("its lease has ended", || {
        site.run("status --json").json()["ledgers"][0]["serving_here"] == false
    });
    site.run("-c node4 tenant find carol").fails(69, &key(&site, 0)[..12]);
    assert_eq!(site.run("fleet status --json").json()[0]["summary"]["tenants"], json!(0));
}

#[test]
fn a_node_that_is_lost_in_a_rollback_is_retired_and_its_tenant_restored() {
    let mut site = Site::running(4);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append saved").text();
    site.run("tenant backup carol carol.backup").text();
    site.run("tenant remove carol --force --for-restore").text();
    site.stop(0, Signal::KILL);
    let (retire, mut refusal) = (format!("fleet retire {}", key(&site, 0)), None);
    eventually("a keeper serves", || {
        let refusals = [1, 2].map(|node| (node, site.run(&format!("-c node{node} {retire}")).stderr));
        refusal = refusals.into_iter().find(|(_, why)| why.contains("waits to be restored"));
        refusal.is_some()
    });
    let (keeper, why) = refusal.unwrap();
    let carol = why.split(' ').find(|word| word.len() == 64).unwrap();
    site.run(&format!("-c node{keeper} tenant remove {carol} --force")).text();
    for _ in 0..2 {
        site.run(&format!("-c node{keeper} {retire}")).text();
    }
    site.run("-c node3 tenant restore carol.backup").text();
    site.run("-c node3 ticket reopen carol --all").text();
    eventually("her ticket opens", || site.run("call plan.ticket read").stdout == b"saved\n");
}

#[test]
fn a_new_node_gets_the_fleets_url_or_must_be_given_one() {
    let mut site = Site::running(3);
    let advertise = |site: &mut Site, url: &dyn Fn(usize) -> String| {
        for node in 0..3 {
            site.stop(node, Signal::TERM);
            site.set(node, "advertise", &format!("{:?}", [site.address(node), url(node)]));
            site.start(node);
            (0..3).for_each(|node| site.await_ready(node));
        }
        eventually("all have said so", || (0..3).all(|node| lists(site, 0, &url(node))));
    };
    advertise(&mut site, &|node| format!("wss://example.com/node{node}"));
    let adding = format!("fleet add node3 -a {}", site.address(3));
    site.run(&adding).fails(2, "--url");
    site.run(&format!("{adding} --url wss://example.com/node3")).text();
    site.run(&adding).text();
    assert!(site.read("node3/grano.toml").contains("\"wss://example.com/node3\""));

    site.set(3, "metrics", "false");
    site.start(3);
    advertise(&mut site, &|_| "wss://example.com/all".into());
    site.run(&format!("-c node3 fleet retire {}", site.address(3))).text();
    site.run(&format!("fleet add node4 -a {}", site.address(4))).text();
    assert!(site.read("node4/grano.toml").contains("\"wss://example.com/all\""));
}

#[test]
fn a_list_of_tenants_is_read_as_people_save_it() {
    let site = Site::running(1);
    let import = |list: &[u8]| {
        std::fs::write(site.path("list"), list).unwrap();
        site.run("tenant import list --out tickets")
    };
    import(b"carol\nerin,document,plan\n").fails(65, "line 2");
    import(b"carol\nZo\xeb\n").fails(65, "line 2");
    assert_eq!(site.run("tenant list --json").json(), json!([]));
    import("\u{feff}# joined in May\r\ncarol ,\r\n\"Dave, Jr/document/plan\",\r\n,\r\n".as_bytes()).text();
    let tenants = site.run("tenant list --json").json();
    assert_eq!(
        Vec::from_iter(tenants.as_array().unwrap().iter().map(|it| &it["name"])),
        ["Dave, Jr", "carol"]
    );
    assert!(site.read("tickets").starts_with("Dave, Jr/document/plan\t"));
}
