//! The paths of the modules that are built from `testing/guests`, and a small image.
//!
//! Each test is a process of its own. If each built its guests, all would queue for Cargo's lock.

mod image;

pub use image::write_image;

/// A task for each host call, and one for each way of misbehaving.
pub const PROBES: &str = concat!(env!("OUT_DIR"), "/probes.wasm");
/// A WASI command that makes the file calls that its arguments name.
pub const FILES_TOOL: &str = concat!(env!("OUT_DIR"), "/tool.wasm");
/// The same code as a task, and a task that runs commands.
pub const FILES_TASKS: &str = concat!(env!("OUT_DIR"), "/files.wasm");

/// Many tests submit this module again on full disks, or count the stored bytes. A put of what is
/// stored already writes nothing only while it fits in one pack, with its Merkle nodes.
#[test]
fn the_probes_fit_in_one_pack() {
    let len_bytes = std::fs::metadata(PROBES).expect("it has been built").len();
    assert!(
        len_bytes < (2 << 20) - 2048,
        "they take {len_bytes} bytes; move some to another guest"
    );
}
