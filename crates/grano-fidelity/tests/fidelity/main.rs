//! A value comes back as it went in, or is refused before it is acknowledged.

mod cells;
mod collections;
mod floats;
mod keys;
mod large;
mod lenient;
mod model;
mod moves;
mod references;
mod released;
mod rollbacks;
mod saves;
mod shapes;
mod support;
mod versions;
