//! Commands that look at the whole fleet.

use futures_util::future::try_join_all;
use grano::Ref;

use crate::admin::{Admin, FleetIds, Found, Search};
use crate::failure::{Exit, Failure, Outcome};
use crate::monitor::{NodeReport, fleet_view};
use crate::output::{Output, note, progress, short, table};

/// The nodes in one reply.
const PAGE: usize = 100;

pub(super) async fn keys(admin: &Ref<Admin>) -> Outcome<Vec<String>> {
    let FleetIds { seeds, nodes } = admin.fleet().await??;
    Ok(seeds.iter().chain(&nodes).map(|id| id.split('@').next().unwrap_or_default().to_owned()).collect())
}

pub(super) async fn reports(
    admin: &Ref<Admin>,
    keys: &[String],
    with_methods: bool,
) -> Outcome<Vec<NodeReport>> {
    let pages = keys.chunks(PAGE).map(async |keys| admin.survey(keys.to_vec(), with_methods).await?);
    Ok(try_join_all(pages).await?.concat())
}

pub(super) async fn status(admin: &Ref<Admin>, output: Output) -> Outcome {
    let nodes = progress("Asking the fleet", reports(admin, &keys(admin).await?, false)).await?;
    output.show(&nodes, |nodes| fleet_view::status(nodes))
}

pub(super) async fn find(admin: &Ref<Admin>, name: String, output: Output) -> Outcome {
    let search = progress("Asking the fleet", admin.find_tenant(&name)).await??;
    let unasked = Vec::from_iter(search.unasked.iter().map(|key| short(key))).join(", ");
    let gap = format!("nobody has answered for the tenants of these nodes: {unasked}");
    if let ([], [node, ..]) = (&search.found[..], &search.arriving[..]) {
        let why = format!("nobody serves `{name}` just now, and it is arriving at node {}", short(node));
        return Err(Failure::new(Exit::NotDelivered, why));
    }
    match (search.found.is_empty(), unasked.is_empty()) {
        (true, true) => {
            return Err(Failure::new(Exit::BadInput, format!("no node serves a tenant `{name}`")));
        }
        (true, false) => {
            return Err(Failure::new(Exit::NotDelivered, format!("`{name}` was not found, but {gap}")));
        }
        (false, false) => note(format_args!("There may be namesakes, since {gap}")),
        (false, true) => {}
    }
    output.show(&search, |Search { found, .. }| {
        let row = |it: &Found| {
            [it.name.clone(), it.key.clone(), short(&it.home), short(&it.served_by), it.address.clone()]
        };
        table(["NAME", "KEY", "HOME NODE", "SERVED BY", "AT"], found.iter().map(row))
    })
}
