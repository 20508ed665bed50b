//! Who holds this node's objects.

mod survey;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub(crate) use self::survey::{Question, survey};
use crate::output::{short, table};

#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Retention {
    /// How many references were found, in all.
    pub references: u64,
    /// Those who hold the most, first.
    pub holders: Vec<Holder>,
    /// The objects with the most references, first.
    pub objects: Vec<HeldObject>,
    /// Objects whose own references are missing, because a method had them to itself.
    #[serde(default)]
    pub busy: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, grano::Data, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[data(ignore_serde)]
pub(crate) enum Place {
    #[default]
    OtherNode,
    ThisNode,
    Ocapn,
}

#[derive(Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Holder {
    #[serde(default)]
    pub place: Place,
    /// A peer's key, or an OCapN peer's designator.
    pub peer: String,
    pub node: String,
    pub address: String,
    /// On this node, the peer's name.
    #[serde(default)]
    pub tenant: Option<String>,
    /// When one object is asked about, the object on this node that holds it.
    #[serde(default)]
    pub object: Option<String>,
    pub references: u64,
    /// Of those, how many outlast their session, or wait as gifts, until their certificates expire.
    pub lingering: u64,
    /// When one object is asked about, the grants through which it is held.
    pub grants: BTreeSet<String>,
}

#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct HeldObject {
    pub id: String,
    pub tenant: String,
    #[serde(rename = "type")]
    pub type_name: String,
    /// What it was created or minted as, if anything.
    #[serde(default)]
    pub name: Option<String>,
    pub references: u64,
}

impl Holder {
    fn row(&self) -> [String; 5] {
        let peer = self.tenant.clone().unwrap_or_else(|| short(&self.peer));
        let grants: Vec<_> = self.grants.iter().map(String::as_str).collect();
        [
            self.object.as_ref().map_or_else(|| peer.clone(), |object| format!("{peer}'s {object}")),
            match self.place {
                Place::OtherNode => format!("{} {}", short(&self.node), self.address),
                Place::ThisNode => "this node".to_owned(),
                Place::Ocapn => format!("OCapN {}", self.address),
            },
            self.references.to_string(),
            self.lingering.to_string(),
            grants.join(" "),
        ]
    }
}

impl HeldObject {
    fn row(&self) -> [String; 5] {
        let Self { id, tenant, type_name, name, references } = self;
        [
            id.clone(),
            tenant.clone(),
            type_name.clone(),
            name.clone().unwrap_or_default(),
            references.to_string(),
        ]
    }
}

impl Retention {
    pub(crate) fn render(&self) -> String {
        let busy = match self.busy {
            0 => String::new(),
            busy => {
                format!("\nObjects that were in a method, so that what they hold is not counted: {busy}.")
            }
        };
        if self.references == 0 {
            return format!(
                "No peer or object holds a reference. Whatever is still in memory is held by running code,\n\
                 or is a saved object that was used in the last 20 s.{busy}"
            );
        }
        format!(
            "References held: {}\n\n{}\n{}\n\
             A peer that handed a reference off holds it until the certificate expires. A lingering one has\n\
             lost its session, and goes then too.{busy}",
            self.references,
            table(
                ["HOLDER", "WHERE", "REFERENCES", "LINGERING", "THROUGH GRANTS"],
                self.holders.iter().map(Holder::row)
            ),
            table(
                ["OBJECT", "TENANT", "TYPE", "NAME", "REFERENCES"],
                self.objects.iter().map(HeldObject::row)
            ),
        )
    }
}
