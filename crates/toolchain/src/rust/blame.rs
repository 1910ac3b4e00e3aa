//! Says which dependency keeps a project from building for WebAssembly.

use std::path::Path;

use crate::{Error, output, setup::cargo};

/// Finds the dependency that Cargo's or the linker's errors are about.
pub(super) fn blame(folder: &Path, errors: &str) -> Option<Error> {
    let after = |lead| Some(errors.split_once(lead)?.1.split(['`', ' ']).next()?.to_owned());
    let unlinked = || {
        let line = errors.lines().find(|line| line.contains("undefined symbol"))?;
        let library = line.rsplit_once(".rlib")?.0.rsplit_once("/lib")?.1;
        package_of(folder, library.rsplit_once('-')?.0)
    };
    let package = after("failed to run custom build command for `")
        .or_else(unlinked)
        .or_else(|| after("could not compile `"))?;
    is_third_party(folder, &package)
        .then(|| Error::NotPortable { culprit: describe(folder, &package) })
}

/// The packages that the project depends on, each as `NAME vVERSION`, and then its path if it has one.
fn packages(folder: &Path) -> String {
    let tree = cargo(folder, "tree").and_then(|mut it| output(it.arg("--prefix=none")));
    tree.unwrap_or_default()
}

fn package_of(folder: &Path, library: &str) -> Option<String> {
    let packages = packages(folder);
    let mut names = packages.lines().filter_map(|line| line.split(' ').next());
    names.find(|name| name.replace('-', "_") == library).map(String::from)
}

/// An error in the user's own code needs no advice about porting it.
fn is_third_party(folder: &Path, package: &str) -> bool {
    let lead = format!("{package} v");
    packages(folder).lines().any(|line| line.starts_with(&lead) && !line.contains(" (/"))
}

/// Names a crate, and one chain of dependencies that leads to it.
pub(super) fn describe(folder: &Path, package: &str) -> String {
    let args = ["--edges=no-dev", "--prefix=depth", "--invert", package];
    let tree = cargo(folder, "tree").and_then(|mut it| output(it.args(args))).unwrap_or_default();
    let users = tree.lines().zip(0u32..).skip(1).map_while(|(line, depth)| {
        Some(format!("`{}`", line.strip_prefix(&depth.to_string())?.split(' ').next()?))
    });
    let users: String = users.map(|user| format!(", which is used by {user}")).collect();
    match users.strip_prefix(", which is ") {
        Some(users) => format!("the crate `{package}` ({users})"),
        None => format!("the crate `{package}`"),
    }
}
