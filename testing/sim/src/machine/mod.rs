//! What is faked beneath a node. Its disk is [`kiln_consensus::MemoryDisk`].

pub(crate) mod dialer;
pub(crate) mod network;
pub(crate) mod process;
