//! Giving less than one has: a role, or an expiry.

use std::time::Duration;

use grano_vat::{Limit, Role};

use crate::Ref;

impl<T: ?Sized> Ref<T> {
    /// A reference to the same object on which only the methods that `role` allows can start. Any other fails as
    /// [`Invalid`](crate::ErrorKind::Invalid). Whatever comes out of it is narrowed too, on any node.
    ///
    /// Any holder can narrow, and the object's host checks. Sharing the result costs what sharing this one does.
    /// Roles only ever take away: a reference with two allows what both do.
    ///
    /// `doc.narrow(role)` is the same, unless the object has a method of that name.
    ///
    /// ```
    /// struct Doc(String);
    ///
    /// #[grano::object(roles(viewer < editor))]
    /// impl Doc {
    ///     #[role(viewer)]
    ///     pub fn read(&self) -> &str {
    ///         &self.0
    ///     }
    ///
    ///     #[role(editor)]
    ///     pub fn append(&mut self, line: &str) {
    ///         self.0 += line;
    ///     }
    /// }
    ///
    /// fn for_a_day(doc: &grano::Ref<Doc>) -> grano::Ref<Doc> {
    ///     doc.narrow(Doc::VIEWER).expires_in(std::time::Duration::from_secs(86_400))
    /// }
    /// ```
    ///
    /// A misspelt role does not compile, here or on a method:
    ///
    /// ```compile_fail,E0599
    /// # struct Doc;
    /// # #[grano::object(roles(viewer))] impl Doc {}
    /// fn share(doc: &grano::Ref<Doc>) -> grano::Ref<Doc> {
    ///     doc.narrow(Doc::VEIWER)
    /// }
    /// ```
    ///
    /// These cases follow from the host's check:
    ///
    /// - A listener that its holder passes in is sent only narrowed references, and nothing after an expiry. If the
    ///   object hands that listener on, it carries the role. One that came in through a live expiry can be saved
    ///   only by the peer that it was given to.
    /// - A one-way message that the role forbids does not start, and `flush` says so.
    /// - A post on a narrowed saved reference is undelivered unless the role allows it, and it arrives before the
    ///   expiry. An alarm that her call sets ends with her expiry, and checks no role.
    /// - A ticket that a method returns as data has only its own roles.
    /// - A narrower's own first call takes a redemption, so later calls on her original may pass it.
    pub fn narrow(this: &Self, role: Role) -> Self {
        Self::from_cap(this.as_cap().narrow(&[Limit::Role(role)]))
    }

    /// A reference to the same object that is [revoked](crate::ErrorKind::Revoked) this long from now, along with
    /// whatever has gone out or come in through it. An earlier expiry stands.
    ///
    /// No wall clock is used. It may end early by as long as a packet takes to reach the host.
    ///
    /// `doc.expires_in(lifetime)` is the same, unless the object has a method of that name.
    pub fn expires_in(this: &Self, lifetime: Duration) -> Self {
        Self::from_cap(this.as_cap().expires_in(lifetime))
    }
}
