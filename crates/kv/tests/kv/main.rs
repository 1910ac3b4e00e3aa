//! Real hosts, with real databases, on an in-memory network.
#![allow(clippy::unwrap_used)]

mod damage;
mod hosts;
mod limits;
mod rig;
