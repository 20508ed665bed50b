//! Trying a new program on a node's data while the old one still has that open.

use std::collections::BTreeMap;

use grano_ledger::FORMAT_VERSION;
use grano_vat::{Error, Result};

use crate::durable::records::{from_bytes, to_bytes, versions_key};
use crate::durable::{Durable, ledger_error};

/// The folder's format, and the record of each type's versions by its name. Other releases read this.
type Stored = (u32, BTreeMap<Vec<u8>, Vec<u8>>);

impl Durable {
    pub fn describe_stored(&self) -> Result<Vec<u8>> {
        let all = self.own.leased().into_iter().flat_map(|term| term.scan(versions_key("")));
        let mut types = all.collect::<Result<BTreeMap<_, _>>>()?;
        // While a keeper serves, this node can only look up those that it knows.
        for saved in self.services.kinds.saved() {
            let record = self.services.ledger.peek(&versions_key(saved.name)).map_err(ledger_error)?;
            types.extend(record.map(|record| (saved.name.into(), record)));
        }
        let stored: Stored = (FORMAT_VERSION, types);
        Ok(to_bytes(&stored))
    }

    pub fn check_stored(&self, described: &[u8]) -> Result<()> {
        let (format, types): Stored = from_bytes(described)?;
        if format > FORMAT_VERSION {
            let why = format!("its data has format {format}, and this program reads up to {FORMAT_VERSION}");
            return Err(Error::failed(why));
        }
        self.services.kinds.check_versions(|name| Ok(types.get(name.as_bytes()).cloned()))
    }
}
