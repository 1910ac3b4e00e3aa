//! Finds a compiler for guests, or assembles one.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
};

use crate::{Error, TARGET, command, io_error, output};

const SCRIPT: &str = include_str!("../guest-toolchain.sh");

/// A Rust compiler that has the standard library for [`TARGET`].
#[derive(Clone, Debug)]
pub struct Toolchain {
    /// The program to run as `RUSTC`.
    pub rustc: PathBuf,
}

impl Toolchain {
    /// Uses rustup's target where it is installed. Otherwise assembles a toolchain from Debian's
    /// packages, once, in `$XDG_CACHE_HOME/kiln/guest-toolchain`. That takes about a minute.
    pub fn set_up() -> Result<Self, Error> {
        if has_target() {
            return Ok(Self { rustc: "rustc".into() });
        }
        let folder = cache_folder()?.join("kiln/guest-toolchain");
        if !folder.join("ready").exists() {
            assemble(&folder)?;
        }
        Ok(Self { rustc: folder.join("rustc") })
    }
}

fn has_target() -> bool {
    output(command("rustc").args(["--print", "target-libdir", "--target", TARGET]))
        .is_ok_and(|folder| Path::new(folder.trim()).is_dir())
}

fn cache_folder() -> Result<PathBuf, Error> {
    let named = env::var_os("XDG_CACHE_HOME").filter(|folder| !folder.is_empty());
    let folder = named.map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")));
    folder.ok_or_else(|| Error::NoToolchain { output: "There is no home folder.".into() })
}

fn assemble(folder: &Path) -> Result<(), Error> {
    fs::create_dir_all(folder).map_err(io_error(folder))?;
    // Whoever waits here finds the script's `ready` mark afterwards.
    let lock = File::create(folder.join("lock")).map_err(io_error(folder))?;
    lock.lock().map_err(io_error(folder))?;
    eprintln!("Setting up the guest toolchain in {}; this happens once.", folder.display());
    match output(command("bash").args(["-c", SCRIPT, "guest-toolchain.sh"]).arg(folder)) {
        Ok(_) => Ok(()),
        Err(error) => Err(Error::NoToolchain { output: error.to_string() }),
    }
}
