//! The public API, used as a program would use it, between real nodes on loopback.

mod calls;
mod collector;
mod deadlines;
mod errors;
mod facet_chains;
mod facets;
mod forwarded;
mod hand_offs;
mod identity;
mod inspection;
mod late_starts;
mod lifetimes;
mod limits;
mod lost_forwards;
mod membranes;
mod misuse;
mod neighbours;
mod peers;
mod readiness;
mod reconnecting;
mod scheduling;
mod streams;
mod support;
mod truth;
mod values;
mod withdrawn;
