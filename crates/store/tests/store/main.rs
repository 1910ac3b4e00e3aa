//! Stores on real disks, joined by an in-process network and an unreplicated catalog.
#![allow(clippy::unwrap_used)]

mod faults;
mod forgery;
mod hostile;
mod keeping;
mod objects;
mod rig;
mod room;
mod spreading;
