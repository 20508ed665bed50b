//! An argument or a result arrives as it was sent, or is refused.

mod by_serde;
mod calls;
mod extensions;
mod forms;
mod narrowing;
mod released;
mod shapes;
mod variants;
