//! Stock folders, whose tickets work under any spelling of their path.

use grano::{GrantId, GrantInfo, Peer, Result};

use super::host::PAGE;
use crate::kinds::Kinds;

pub(super) const KIND: &str = "folder";

pub(super) fn usual_name(name: &str) -> String {
    name.split('/').filter(|part| !part.is_empty()).collect::<Vec<_>>().join("/")
}

/// One page of a folder's grants, which is empty at the end. The index goes by spelling, so this reads them all.
pub(super) async fn grants(
    tenant: &Peer,
    kinds: &Kinds,
    name: &str,
    mut after: Option<GrantId>,
) -> Result<Vec<GrantInfo>> {
    let name = usual_name(name);
    loop {
        let mut page = tenant.grants_after(after, PAGE).await?;
        after = page.last().map(|grant| grant.id);
        page.retain(|grant| kinds.name_of(&grant.type_name) == KIND && usual_name(&grant.key) == name);
        if !page.is_empty() || after.is_none() {
            return Ok(page);
        }
    }
}
