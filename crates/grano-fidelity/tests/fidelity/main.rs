//! A value comes back as it went in, or is refused before it is acknowledged.

mod by_serde;
mod d110e4e;
mod keys;
mod large;
mod model;
mod references;
mod released;
mod rollbacks;
mod saves;
mod shapes;
mod support;
mod versions;
