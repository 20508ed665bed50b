//! The CapTP state machine behind grano.
