//! grano's own types.

use super::serde::trusted;
use super::shape::{BYTES, MAP, REFERENCE, Shape, TEXT};
use super::{Data, Read, Reader, Result, Writer};
use crate::{ErrorKind, GrantId, Identity, Promise, PublicKey, Ref, Ticket, Trace, TraceContext, Tracer};

/// A promise travels as a reference does.
macro_rules! references {
    ($($ty:ident::$make:ident)*) => {$(
        impl<T: ?Sized> Data for $ty<T> {
            const SHAPE: &'static Shape = &Shape::new("reference", REFERENCE, &[]);
            #[inline]
            fn write(&self, to: &mut Writer<'_>) -> Result<()> {
                to.reference(self.as_cap())
            }
            fn show_references(&self, tracer: &mut Tracer<'_>) {
                self.trace(tracer);
            }
        }

        impl<'de, T: ?Sized> Read<'de> for $ty<T> {
            #[inline]
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                from.reference().map(Self::$make)
            }
        }
    )*};
}

references!(Ref::from_cap Promise::to_the_end);

trusted! {
    ErrorKind: "error kind", TEXT;
    GrantId: "grant id", TEXT;
    Identity: "identity", MAP;
    PublicKey: "public key", BYTES;
    Ticket: "ticket", TEXT;
    TraceContext: "trace context", MAP;
}

#[cfg(feature = "ledger")]
trusted! {
    crate::GrantInfo: "grant", MAP;
    crate::ObjectName: "object name", MAP;
}
