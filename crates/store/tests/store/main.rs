//! Stores on real disks, joined by an in-process network and an unreplicated catalog.
#![allow(clippy::unwrap_used)]

mod ahead;
mod borrowing;
mod compression;
mod express;
mod faults;
mod forgery;
mod holds;
mod hostile;
mod keepers;
mod late_copies;
mod late_pins;
mod links;
mod local_disk;
mod losses;
mod objects;
mod pruning;
mod quotas;
mod reclaiming;
mod repair;
mod retention;
mod rig;
mod spreading;
