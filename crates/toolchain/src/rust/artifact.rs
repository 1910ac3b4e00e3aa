//! The files that Cargo says it has made.

use std::{fs, path::PathBuf};

use serde_json::Value;

use crate::TARGET;

/// `#[kiln::task]` reads this variable, so the compiler lists it among the inputs of any crate that
/// has a task. Unlike a mark in the crate's code, that cannot be optimised away.
const HAS_TASKS: &str = "# env-dep:KILN_CRATE_HAS_TASKS";

/// A file that Cargo made.
#[derive(Clone)]
pub(super) struct Artifact {
    pub package_id: String,
    pub package: String,
    /// Its name in Rust.
    pub crate_name: String,
    pub features: Vec<String>,
    pub path: PathBuf,
    has_debug_information: bool,
}

impl Artifact {
    /// The files that one line of Cargo's JSON output reports.
    pub(super) fn parse(message: &str) -> Option<Vec<Self>> {
        let message: Value = serde_json::from_str(message).ok()?;
        let package_id = message["package_id"].as_str()?;
        // An id ends in `#NAME@VERSION`, or in `/NAME#VERSION`.
        let (source, fragment) = package_id.rsplit_once('#')?;
        let package = fragment.split_once('@').map(|it| it.0).or(source.rsplit('/').next())?;
        let debug_level = &message["profile"]["debuginfo"];
        let common = Self {
            package_id: package_id.into(),
            package: package.into(),
            crate_name: message["target"]["name"].as_str()?.replace('-', "_"),
            features: serde_json::from_value(message["features"].clone()).ok()?,
            path: PathBuf::new(),
            has_debug_information: !debug_level.is_null() && debug_level != 0,
        };
        let files = message["filenames"].as_array()?.iter().filter_map(Value::as_str);
        Some(files.map(|path| Self { path: path.into(), ..common.clone() }).collect())
    }

    /// Whether it is a library for the guest with this symbol in it.
    pub(super) fn mentions(&self, symbol: &str) -> bool {
        let has_symbol =
            |bytes: Vec<u8>| bytes.windows(symbol.len().max(1)).any(|it| it == symbol.as_bytes());
        self.is_guest_library() && fs::read(&self.path).is_ok_and(has_symbol)
    }

    /// Whether it is a library for the guest that defines tasks.
    pub(super) fn has_tasks(&self) -> bool {
        let inputs = || {
            let name = self.path.file_stem()?.to_str()?.strip_prefix("lib")?;
            fs::read_to_string(self.path.with_file_name(format!("{name}.d"))).ok()
        };
        self.is_guest_library() && inputs().is_some_and(|inputs| inputs.contains(HAS_TASKS))
    }

    /// Whether it is for the guest, and its profile's `debug` setting is on.
    pub(super) fn has_guest_debug_information(&self) -> bool {
        self.has_debug_information && self.is_for_guest()
    }

    fn is_guest_library(&self) -> bool {
        self.path.extension() == Some("rlib".as_ref()) && self.is_for_guest()
    }

    pub(super) fn is_for_guest(&self) -> bool {
        self.path.iter().any(|name| name == TARGET)
    }
}
