//! Finds the top of a project, from what its generator or Git has recorded.

use std::{fs, path::Path};

use serde_json::Value;

/// The source folder that CMake or Meson was given, or else the top of the checkout that has the build
/// folder. It leads through no symlink.
pub fn of(build_folder: &str) -> Option<String> {
    let read = |name| fs::read(Path::new(build_folder).join(name)).ok();
    let cmakes = || {
        let cache = String::from_utf8_lossy(&read("CMakeCache.txt")?).into_owned();
        cache.lines().find_map(|it| Some(it.strip_prefix("CMAKE_HOME_DIRECTORY:INTERNAL=")?.into()))
    };
    let mesons = || {
        let info = serde_json::from_slice::<Value>(&read("meson-info/meson-info.json")?).ok()?;
        info["directories"]["source"].as_str().map(String::from)
    };
    let top = cmakes().or_else(mesons).or_else(|| checkout_of(build_folder).map(String::from))?;
    fs::canonicalize(top).ok()?.into_os_string().into_string().ok()
}

/// The top of the nearest Git checkout that has this folder.
pub fn checkout_of(folder: &str) -> Option<&str> {
    Path::new(folder).ancestors().find(|it| is_checkout(it))?.to_str()
}

/// Whether this folder is the top of a checkout.
pub fn is_checkout(folder: &Path) -> bool {
    folder.join(".git").symlink_metadata().is_ok()
}
