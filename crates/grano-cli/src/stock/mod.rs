//! The objects that every `grano` node can host: documents, bots and storage shares.

mod bot;
mod document;
mod pace;
mod paths;
mod room;
mod share;
mod underway;

pub use self::bot::Bot;
pub use self::document::{Document, Reader};
pub(crate) use self::room::{DEFAULT_OBJECT_BYTES, limit_objects_to};
pub use self::share::{Entry, Folder, Share};
use crate::App;

pub(crate) fn register(app: App) -> App {
    let app = app
        .saved::<Document>("document")
        .restored("reader", Reader::restore)
        .saved::<Share>("share")
        .restored("folder", Folder::restore)
        .saved::<Bot>("bot")
        .facet_of::<Reader, Document>()
        .facet_of::<Folder, Share>()
        // A bot keeps a document in memory, and a reader and a folder forward.
        .follows("document")
        .follows("share");
    ["document", "reader", "share", "folder", "bot"].into_iter().fold(app, App::allow_saved_refs)
}

/// An object behind the gates that the running call came through. A first-contact ticket would not add them.
fn for_caller<T: ?Sized>(object: &grano::Ref<T>) -> grano::Result<grano::Ref<T>> {
    use grano_vat::untyped::AsCap;
    object.as_cap().through_all(&grano_vat::turn::gates()).map(grano::Ref::from_cap)
}
