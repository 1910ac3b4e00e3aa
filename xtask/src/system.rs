//! Installs the Debian packages that a command needs and this machine lacks.

use std::{
    fs,
    io::{self, IsTerminal},
    os::unix::fs::MetadataExt,
    process::Command,
};

use crate::{Result, step::run, tools::succeeds};

/// A package's name, and a shell command that succeeds if the machine needs no such package.
pub type Package = (&'static str, &'static str);

pub const PIP: Package = ("python3-pip", "python3 -m pip --version");
/// What sets up the guests' compilers and Python's interpreter, and what the tests' projects use.
pub const BUILD_TOOLS: [Package; 6] = [
    PIP,
    ("build-essential", "command -v g++ && command -v make"),
    ("xz-utils", "command -v xz"),
    ("git", "command -v git"),
    ("npm", "command -v npm"),
    ("debian-archive-keyring", "test -e /usr/share/keyrings/debian-archive-keyring.gpg"),
];
/// The web page is tested in it. `KILN_BROWSER` may name another build of Chromium.
pub const BROWSER: Package = ("chromium", r#""${KILN_BROWSER:-chromium}" --version"#);
/// The tests that need root cut links, and compare `kiln ninja` with the system's Ninja.
pub const FOR_ROOT: [Package; 3] = [
    ("iproute2", "command -v ip"),
    ("nftables", "command -v nft"),
    ("ninja-build", "command -v ninja"),
];

/// If that cannot be told, the tests are run, and say for themselves what they lack.
pub fn is_root() -> bool {
    fs::metadata("/proc/self").map_or(true, |it| it.uid() == 0)
}

pub fn install(packages: &[Package]) -> Result {
    plan(packages)?.map_or(Ok(()), |mut command| run(&mut command))
}

/// Gives the command that installs those of `packages` that are missing. It says what they are, and
/// asks first if somebody is there to answer. It uses `sudo` only with that answer.
pub fn plan(packages: &[Package]) -> std::result::Result<Option<Command>, String> {
    let Some(names) = missing(packages) else { return Ok(None) };
    let refusal = format!("install these packages, or your system's equivalents: {names}");
    let is_attended = io::stdin().is_terminal();
    if missing(&[("apt", "command -v apt-get")]).is_some() || !(is_root() || is_attended) {
        return Err(refusal);
    }
    let script = format!(
        "apt-get update -qq && DEBIAN_FRONTEND=noninteractive \
         apt-get install -qq -y --no-install-recommends {names}"
    );
    eprintln!("xtask: SYSTEM PACKAGES will be installed, as root:\n    {script}");
    if is_attended && !user_agrees() {
        return Err(refusal);
    }
    let mut install = Command::new(if is_root() { "env" } else { "sudo" });
    install.args(["sh", "-c", &script]);
    Ok(Some(install))
}

fn missing(packages: &[Package]) -> Option<String> {
    let lacks = |(_, check): &&Package| !succeeds(Command::new("sh").args(["-c", check]));
    let names = Vec::from_iter(packages.iter().filter(lacks).map(|it| it.0));
    (!names.is_empty()).then(|| names.join(" "))
}

fn user_agrees() -> bool {
    eprint!("Install them? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).is_ok() && answer.trim().eq_ignore_ascii_case("y")
}

#[test]
fn only_the_packages_whose_checks_fail_are_missing() {
    let packages = [("a", "false"), ("b", "command -v sh"), ("c", "no-such-program --version")];
    assert_eq!(missing(&packages).as_deref(), Some("a c"));
    assert!(plan(&packages[1..2]).unwrap().is_none());
}
