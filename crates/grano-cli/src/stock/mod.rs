//! The objects that every `grano` node can host: documents, bots and storage shares.

mod bot;
mod document;
mod feed;
mod pace;
mod room;
mod share;

use grano::{Interface, Ref, Result};

pub use self::bot::Bot;
pub use self::document::{Document, Reader};
pub use self::feed::Subscriber;
pub(crate) use self::room::{DEFAULT_OBJECT_BYTES, limit_objects_to};
pub use self::share::{Entry, Folder, Share};
use crate::App;

pub(crate) fn register(app: App) -> App {
    app.saved::<Document>("document")
        .restored("reader", Reader::restore)
        .saved::<Share>("share")
        .restored("folder", Folder::restore)
        .saved::<Bot>("bot")
}

/// `inner` behind the gates of the message now being served.
///
/// A facet reaches its object only this way, so revoking the facet's ticket also cuts what it forwarded and
/// every narrower facet that it gave out.
fn behind_current_gates<T: ?Sized + Interface>(inner: &Ref<T>) -> Result<Ref<T>> {
    let this = grano_vat::turn::this().expect("a method is running");
    this.gates().iter().try_fold(inner.as_cap().clone(), |cap, gate| cap.through(gate)).map(Ref::from_cap)
}
