//! Finds the types that tickets name and this program does not have, as after a rename.

use std::sync::Arc;

use grano_vat::Result;

use crate::durable::grants::record::GrantRecord;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records;
use crate::tickets::GrantId;

pub(in crate::durable) async fn report(tenant: &Arc<Tenant>, term: &Arc<LeaderTerm>) {
    let (of, term) = (tenant.clone(), term.clone());
    match tenant.services().blocking(move || types(&of, &term)).await {
        Ok(types) => types.into_iter().for_each(|type_name| {
            tracing::error!(
                peer = tenant.name,
                ?type_name,
                "tickets name a type that this program does not have"
            );
        }),
        Err(error) => tracing::warn!(%error, "could not check the types of a peer's tickets"),
    }
}

/// One grant stands for all of its type. This blocks.
fn types(tenant: &Tenant, term: &LeaderTerm) -> Result<Vec<String>> {
    let (mut types, mut after) = (Vec::new(), None::<Vec<u8>>);
    while let Some(entry) = term.scan_after(tenant.space.grants_by_object(), after.as_deref(), 1).next() {
        let (key, _) = entry?;
        let id = GrantId(*key.last_chunk().ok_or_else(|| records::unreadable("an index's key"))?);
        // In a key the type's name is followed by 0.
        after = Some([key.split(|byte| *byte == 0).next().unwrap_or_default(), &[1]].concat());
        let grant = term.read::<GrantRecord>(&tenant.space.grant(id))?;
        // An object that was minted in hand needs no type.
        let orphan = grant.filter(|grant| grant.instance.is_none() && tenant.kind(&grant.object).is_none());
        types.extend(orphan.map(|grant| grant.object.type_name));
    }
    Ok(types)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Node;

    struct Renamed;
    struct Kept;
    struct InHand;

    #[crate::object]
    impl Renamed {}
    #[crate::object]
    impl Kept {}
    #[crate::object]
    impl InHand {}

    #[tokio::test]
    async fn the_tickets_of_a_type_that_is_gone_are_found() -> Result<()> {
        let folder = tempfile::tempdir().unwrap();
        let builder =
            || Node::builder().threads(1).data_dir(folder.path().join("data")).restore(|_| Ok(Kept));
        let node = builder().restore(|_| Ok(Renamed)).start().await?;
        let carol = node.peer("carol").await?;
        for key in ["one", "two"] {
            carol.mint::<Kept>(key).outright().await?;
            carol.mint::<Renamed>(key).outright().await?;
            carol.mint_for(&carol.host(InHand), key).outright().await?;
        }
        node.shutdown().await;

        let node = builder().start().await?;
        let tenant = Tenant::of(&node.peer("carol").await?)?;
        assert_eq!(types(&tenant, &*tenant.serving().await?)?, ["Renamed"]);
        Ok(())
    }
}
