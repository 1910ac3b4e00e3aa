//! Small C libraries that are loaded into nodes, to change what the system does for them.

use std::{fs, path::Path, process::Command};

use anyhow::{Result, ensure};

use super::Kiln;

pub const FAILING_DISK: &str = include_str!("../../failing_disk.c");
pub const JUMPING_CLOCK: &str = include_str!("../../jumping_clock.c");
pub const OWN_ADDRESS: &str = include_str!("../../own_address.c");

impl Kiln {
    /// The same, with one more library, which is built from `code` in `dir`.
    pub fn with_library(&self, dir: &Path, code: &str) -> Result<Self> {
        let library = dir.join(format!("preload-{}.so", self.libraries.len()));
        let source = library.with_extension("c");
        fs::create_dir_all(dir)?;
        fs::write(&source, code)?;
        let mut cc = Command::new("cc");
        let built = cc.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?;
        ensure!(built.success(), "cc cannot build {}", source.display());
        let mut kiln = self.clone();
        kiln.libraries.push(library);
        Ok(kiln)
    }
}
