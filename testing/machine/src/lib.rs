//! What the simulations fake beneath a node: processes, their clocks, and the network.
#![allow(missing_docs, reason = "only the simulations use it, and most names say all")]

pub mod dialer;
pub mod network;
pub mod process;

type Rng = rand::rngs::SmallRng;
