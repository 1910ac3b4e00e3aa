//! Finds the tools that the checks need, or installs them.
//!
//! All go under `target/`, at the versions named here.

use std::{env, path::PathBuf, process::Command};

use crate::{Result, cargo, python, root, step::run_aside};

/// The Rust release that formats, lints and tests Kiln. `rust-version` in Cargo.toml is the oldest
/// that builds it.
///
/// A `rust-toolchain.toml` would make rustup download this release even where the same compiler is
/// installed as `stable`, which fails on a machine that cannot reach rustup's server.
const RUST: &str = "1.95.0";
const NEXTEST: &str = "0.9.143";
const DENY: &str = "0.22.3";
const RUFF: &str = "0.17.5";
const MYPY: &str = "2.5.0";
const WHEEL: &str = "0.45.1";
const GENERATORS: [&str; 4] = ["cmake==4.5.2", "meson==1.13.1", "ninja==1.13.2", "uv==0.14.1"];

/// Fails unless this is the pinned compiler, since another has other lints.
pub fn require_pinned_rust() -> Result {
    let output = Command::new("rustc").current_dir(root()).arg("--version").output();
    let version = output.map_err(|error| format!("rustc: {error}"))?.stdout;
    let version = String::from_utf8_lossy(&version);
    if version.split(' ').nth(1) == Some(RUST) {
        return Ok(());
    }
    let version = version.trim();
    Err(format!("Kiln is checked with Rust {RUST}, not {version}; run `cargo +{RUST} xtask test`"))
}

/// Cargo finds its subcommands on this path.
pub fn search_path() -> std::ffi::OsString {
    let inherited = env::var_os("PATH").unwrap_or_default();
    let folders = [folder().join("bin")].into_iter().chain(env::split_paths(&inherited));
    env::join_paths(folders).unwrap_or(inherited)
}

pub fn set_up_nextest() -> Result {
    set_up_subcommand("nextest", NEXTEST)
}

pub fn set_up_deny() -> Result {
    set_up_subcommand("deny", DENY)
}

fn set_up_subcommand(name: &str, version: &str) -> Result {
    if succeeds(&mut cargo(&format!("{name} --version"))) {
        return Ok(());
    }
    let mut install = cargo(&format!("install --quiet --locked --debug cargo-{name}@{version}"));
    // The tool runs for a second, so the fastest build is the best.
    run_aside(install.arg("--root").arg(folder()).env("CARGO_PROFILE_DEV_DEBUG", "0"))
}

/// Gives the command that runs the Python lint.
pub fn ruff() -> std::result::Result<Command, String> {
    python_tool("ruff", RUFF)
}

/// Gives the command that checks the Python's types.
pub fn mypy() -> std::result::Result<Command, String> {
    python_tool("mypy", MYPY)
}

/// Gives the command that packs a wheel.
pub fn wheel() -> std::result::Result<Command, String> {
    python_tool("wheel", WHEEL)
}

fn python_tool(name: &str, version: &str) -> std::result::Result<Command, String> {
    let folder = folder().join(format!("{name}-{version}"));
    let program = folder.join("bin").join(name);
    if !program.exists() {
        let install =
            ["-m", "pip", "install", "--quiet", &format!("{name}=={version}"), "--target"];
        run_aside(python().args(install).arg(&folder))?;
    }
    let mut command = Command::new(program);
    command.current_dir(root()).env("PYTHONPATH", folder);
    Ok(command)
}

/// Gives the command that tests the alert rules. Unless it is installed, it is unpacked from the
/// system's own package, since installing that would also start a server.
pub fn promtool() -> std::result::Result<Command, String> {
    // Debian has given it a package of its own since version 13.
    const UNPACK: &str = "get() { apt-get download -qq promtool || apt-get download -qq prometheus; }; \
        { get || { apt-get update -qq; get; }; } && dpkg-deb -x ./*.deb . && rm ./*.deb";
    let folder = folder().join("prometheus");
    let is_installed = succeeds(Command::new("promtool").arg("--version"));
    let program = if is_installed { "promtool".into() } else { folder.join("usr/bin/promtool") };
    if !is_installed && !program.exists() {
        std::fs::create_dir_all(&folder).map_err(|error| error.to_string())?;
        run_aside(Command::new("sh").args(["-c", UNPACK]).current_dir(folder))
            .map_err(|error| format!("{error}; install Prometheus's promtool"))?;
    }
    let mut command = Command::new(program);
    command.current_dir(root());
    Ok(command)
}

/// Installs the programs that the tests of `kiln ninja` use, and compare it with, and uv for those of images.
pub fn set_up_generators() -> Result {
    let folder = folder().join("generators");
    if GENERATORS.iter().all(|it| folder.join(it.replace("==", "-") + ".dist-info").exists()) {
        return Ok(());
    }
    let install = ["-m", "pip", "install", "--quiet", "--upgrade", "--target"];
    run_aside(python().args(install).arg(folder).args(GENERATORS))
}

/// Installs what `bench/check.py` imports under `target/`, unless Python has it already.
pub fn set_up_python() -> Result {
    if succeeds(python().args(["-c", "import blake3"])) {
        return Ok(());
    }
    run_aside(
        python()
            .args(["-m", "pip", "install", "--quiet", "--upgrade", "--target=target/python"])
            .arg("--requirement=bench/requirements.txt"),
    )
    .map_err(|error| {
        format!("{error}; install Python 3.9 or later with pip, or its blake3 package")
    })
}

fn folder() -> PathBuf {
    root().join("target/tools")
}

pub fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}
