//! What gives a reference its methods.

use grano_vat::Cap;
use ref_cast::{RefCastCustom, ref_cast_custom};

use crate::Description;
use crate::post::Addressee;

/// A set of methods: the `T` in [`Ref<T>`](crate::Ref). [`object`](macro@crate::object) implements it.
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no callable methods: put `#[grano::object]` on its `impl` block or trait"
)]
pub trait Interface {
    /// What a reference dereferences to. It has the object's methods, each of which makes a call.
    type Client;
    /// The same methods as one-way sends. See [`Ref::oneway`](crate::Ref::oneway).
    type Oneway;
    /// The same methods as forwards. See [`Ref::forward`](crate::Ref::forward).
    type Forwarder;
    /// Those that end in one turn, as [posts](crate::Post).
    type Poster;

    /// The type's or trait's name, without its module. Tickets and saved state are filed under it.
    const NAME: &'static str;

    /// The roles that it declares.
    const ROLES: &'static [crate::Role] = &[];

    #[doc(hidden)]
    fn client(target: &Target) -> &Self::Client;

    #[doc(hidden)]
    fn oneway_client(target: &Target) -> &Self::Oneway;

    #[doc(hidden)]
    fn forwarder(target: &Target) -> &Self::Forwarder;

    #[doc(hidden)]
    fn poster(to: Addressee) -> Self::Poster;

    /// Whether any method takes or returns a reference or a stream.
    #[doc(hidden)]
    fn passes_references() -> bool {
        true
    }

    /// The methods as they were compiled into this program.
    fn description() -> Description;
}

/// Where a client's calls go.
#[derive(RefCastCustom)]
#[repr(transparent)]
pub struct Target(pub(crate) Cap);

impl Target {
    #[ref_cast_custom]
    pub(crate) fn of(cap: &Cap) -> &Self;

    /// The reference that its client belongs to.
    pub fn typed<T: ?Sized>(&self) -> crate::Ref<T> {
        crate::Ref::from_cap(self.0.clone())
    }
}
