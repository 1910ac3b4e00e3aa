//! Finds a compiler for guests, or sets one up in `$XDG_CACHE_HOME/kiln`.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
};

use crate::{Error, TARGET, command, io_error, output};

const SCRIPT: &str = include_str!("../guest-toolchain.sh");
/// Zig's C compiler needs no sysroot, and Python's package index has it for every platform.
const ZIG_PACKAGE: &str = "ziglang==0.17.0";

/// A Rust compiler that has the standard library for [`TARGET`]. It is rustup's, if that has the
/// target. Otherwise one is assembled from Debian's packages, which takes about a minute. Only if
/// that fails is the user's rustup changed.
pub(crate) fn rustc() -> Result<PathBuf, Error> {
    if has_target() {
        return Ok("rustc".into());
    }
    let assemble = |folder: &Path| {
        output(command("bash").args(["-c", SCRIPT, "guest-toolchain.sh"]).arg(folder))
    };
    match once("guest-toolchain", assemble) {
        Ok(folder) => Ok(folder.join("rustc")),
        Err(_) if output(command("rustup").args(["target", "add", TARGET])).is_ok() => {
            Ok("rustc".into())
        }
        Err(error) => Err(Error::NoToolchain { output: error.to_string() }),
    }
}

fn has_target() -> bool {
    output(command("rustc").args(["--print", "target-libdir", "--target", TARGET]))
        .is_ok_and(|folder| Path::new(folder.trim()).is_dir())
}

/// The `zig` that is installed, or else one of Kiln's own.
pub(crate) fn zig() -> Result<PathBuf, Error> {
    if output(command("zig").arg("version")).is_ok() {
        return Ok("zig".into());
    }
    let install = |folder: &Path| {
        let pip = ["-m", "pip", "install", "--quiet", "--upgrade", ZIG_PACKAGE, "--target"];
        output(command("python3").args(pip).arg(folder))
    };
    let folder = once("c-toolchain", install);
    Ok(folder
        .map_err(|error| Error::NoCCompiler { output: error.to_string() })?
        .join("ziglang/zig"))
}

/// The cache's folder called `name`, which is filled the first time that any process asks for it.
fn once(name: &str, fill: impl FnOnce(&Path) -> Result<String, Error>) -> Result<PathBuf, Error> {
    let named = env::var_os("XDG_CACHE_HOME").filter(|folder| !folder.is_empty());
    let cache = named.map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")));
    let cache = cache.ok_or_else(|| io_error("~")(std::io::ErrorKind::NotFound.into()))?;
    let folder = cache.join("kiln").join(name);
    let ready = folder.join("ready");
    if ready.exists() {
        return Ok(folder);
    }
    fs::create_dir_all(&folder).map_err(io_error(&folder))?;
    let lock = File::create(folder.join("lock")).map_err(io_error(&folder))?;
    lock.lock().map_err(io_error(&folder))?;
    if !ready.exists() {
        eprintln!("Setting up a compiler in {}; this happens once.", folder.display());
        fill(&folder)?;
        File::create(&ready).map_err(io_error(&ready))?;
    }
    Ok(folder)
}
