//! Checks that the disks have room for the whole suite. On a full one, tests fail for no visible reason.

use std::{env, path::Path};

use crate::{Result, root};

const GB: u64 = 1_000_000_000;
/// What a first run builds and installs.
const BUILDS_GB: u64 = 15;
/// What the tests' clusters and projects take at once.
const SCRATCH_GB: u64 = 2;

pub fn require() -> Result {
    let has_run_before = root().join("target/faults").exists();
    require_in(&root(), SCRATCH_GB + if has_run_before { 0 } else { BUILDS_GB })?;
    require_in(&env::temp_dir(), SCRATCH_GB)
}

fn require_in(folder: &Path, needed_gb: u64) -> Result {
    let name = folder.display();
    let disk = rustix::fs::statvfs(folder).map_err(|error| format!("{name}: {error}"))?;
    match disk.f_bavail * disk.f_frsize / GB {
        free_gb if free_gb < needed_gb => Err(format!(
            "the tests need {needed_gb} GB free on the disk of {name}, which has {free_gb}; free some space"
        )),
        _ => Ok(()),
    }
}

#[test]
fn too_little_room_is_refused_with_the_folder_and_the_size() {
    assert_eq!(require_in(Path::new("/"), 0), Ok(()));
    let refusal = require_in(Path::new("/"), 9_000_000).unwrap_err();
    assert!(refusal.starts_with("the tests need 9000000 GB free on the disk of /,"), "{refusal}");
}
