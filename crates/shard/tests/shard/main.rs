//! Plays a client and a node against one real shard, in orders that real ones seldom reach.
#![allow(clippy::unwrap_used)]

mod archive;
mod backlog;
mod busy;
mod cancels;
mod clients;
mod congestion;
mod equal_tasks;
mod handlers;
mod holds;
mod lateness;
mod leadership;
mod links;
mod memory;
mod memory_turns;
mod node;
mod open;
mod operating;
mod order;
mod overload;
mod progress;
mod quarantine;
mod recalls;
mod reconnection;
mod relays;
mod restarts;
mod reuse;
mod rig;
mod room;
mod rush;
mod sessions;
mod sharing;
mod starting;
mod suspects;
mod timers;
mod waiting_writers;
