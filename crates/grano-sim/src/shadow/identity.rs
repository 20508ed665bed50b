//! The verdict on identities: each object has one, for life, and no other object has it.

use grano_vat::Identity;

use super::{HandleId, Shadow};

impl Shadow {
    /// A holder has asked a handle which object it is.
    pub fn on_identity(&mut self, id: HandleId, said: Option<Identity>) {
        let before = std::mem::replace(&mut self.handles[id.0].identity, said);
        self.require(before.is_none_or(|it| Some(it) == said), "identity", format_args!("{id:?} changed"));
        let Some(identity) = said.filter(|_| before.is_none()) else { return };
        match self.object_of(id) {
            Some(object) => self.require_identity(object, identity),
            None => self.require(self.is_forged(id), "identity", format_args!("{id:?} has one too soon")),
        }
    }

    pub fn require_identity(&mut self, object: usize, identity: Identity) {
        let is_its_own = *self.objects[object].identity.get_or_insert(identity) == identity;
        let is_no_other_s = *self.identities.entry(identity).or_insert(object) == object;
        self.require(
            is_its_own && is_no_other_s,
            "identity",
            format_args!("object {object} is {identity:?}"),
        );
    }
}
