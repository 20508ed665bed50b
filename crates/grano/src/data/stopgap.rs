//! A table as a map in a message.

use std::collections::BTreeMap;

use super::shape::Shape;
use super::{Data, Read, Reader, Result, Writer};
use crate::{Table, Tracer};

impl<K: Data + Ord + Clone, V: Data> Data for Table<K, V> {
    const SHAPE: &'static Shape = BTreeMap::<K, V>::SHAPE;

    fn write(&self, to: &mut Writer<'_>) -> Result<()> {
        BTreeMap::write(self, to)
    }

    fn show_references(&self, tracer: &mut Tracer<'_>) {
        BTreeMap::show_references(self, tracer);
    }
}

impl<'de, K: Read<'de> + Ord + Clone, V: Read<'de>> Read<'de> for Table<K, V> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        BTreeMap::read(from).map(Self::from)
    }
}
