//! There is one host, which the endpoint lends to a link for each step.

use std::ops::{Deref, DerefMut};

pub struct Lent<H>(Option<Box<H>>);

impl<H> Lent<H> {
    pub(crate) const AWAY: Lent<H> = Lent(None);

    pub(crate) fn new(host: H) -> Self {
        Lent(Some(Box::new(host)))
    }
}

impl<H> Deref for Lent<H> {
    type Target = H;

    #[inline(always)]
    fn deref(&self) -> &H {
        self.0.as_ref().expect("whoever takes a step has the host")
    }
}

impl<H> DerefMut for Lent<H> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut H {
        self.0.as_mut().expect("whoever takes a step has the host")
    }
}
