//! `kiln new`: makes a project that contains a copy of the SDK, so that it needs nothing from Kiln
//! except this program.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use include_dir::{Dir, include_dir};
use serde_json::json;

use crate::{Context, python::new as python_project};

static TEMPLATE: Dir = include_dir!("$CARGO_MANIFEST_DIR/template");
static SDK: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../sdk/rust/kiln/src");
static MACROS: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../sdk/rust/macros/src");
static VALUE: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../sdk/rust/value/src");

/// The crate that has the template's costly tasks.
const INNER_CRATE: &str = "counting";
/// Where the SDK goes in a project, which depends on `crates/sdk` inside it. The other files are
/// placed where the SDK's relative paths expect them.
const SDK_FOLDER: &str = "vendor/kiln";
const SDK_FILES: [(&str, &str); 4] = [
    ("crates/sdk/Cargo.toml", include_str!("../../../sdk/rust/kiln/Cargo.toml")),
    ("crates/macros/Cargo.toml", include_str!("../../../sdk/rust/macros/Cargo.toml")),
    ("crates/value/Cargo.toml", include_str!("../../../sdk/rust/value/Cargo.toml")),
    ("wit/kiln.wit", kiln_toolchain::WIT),
];

#[derive(clap::Args)]
pub struct NewArgs {
    /// The folder to make. The project is named after it.
    folder: PathBuf,
    /// Writes only this version's SDK, in vendor/kiln, for a project that exists already.
    #[arg(long)]
    sdk_only: bool,
    /// Makes a project in Python, and not in Rust.
    #[arg(long, conflicts_with = "sdk_only")]
    python: bool,
}

pub fn new(context: &Context, NewArgs { folder, sdk_only, python }: NewArgs) -> Result<()> {
    let shown = folder.display();
    let sdk = folder.join(SDK_FOLDER);
    let unwritable = || format!("cannot write in {shown}");
    let make_empty = || {
        // It is made first, because that may change where a path such as `a/../b` leads.
        let entries = fs::create_dir_all(&folder).and_then(|()| fs::read_dir(&folder));
        let is_free = entries.with_context(unwritable)?.next().is_none();
        ensure!(is_free, "{shown} is not empty; choose another folder");
        Ok(())
    };
    let text = if sdk_only {
        ensure!(folder.join("Cargo.toml").exists(), "{shown} has no Cargo.toml; drop --sdk-only");
        format!("wrote the SDK in {}", sdk.display())
    } else if python {
        make_empty()?;
        python_project::write_project(&folder).with_context(unwritable)?;
        format!("made {shown}; next:\n    cd {shown}\n    {}", python_project::NEXT_STEPS)
    } else {
        let name = package_name(&folder)?;
        make_empty()?;
        write_template(&folder, &name).with_context(unwritable)?;
        format!("made {shown}; next:\n    cd {shown}\n    cargo test\n    kiln run . report texts")
    };
    if !python {
        write_sdk(&sdk).with_context(unwritable)?;
    }
    context.print(json!({ "path": folder.to_string_lossy() }), text)
}

fn package_name(folder: &Path) -> Result<String> {
    let folder = std::path::absolute(folder)?;
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    let is_valid = name.starts_with(|c: char| c.is_ascii_alphabetic())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    ensure!(
        is_valid,
        "`{name}` cannot name a project; use a letter, then letters, digits, - and _"
    );
    let is_taken =
        ["kiln", "kiln-sdk", "kiln-sdk-macros", "kiln-sdk-value", "futures", "serde", INNER_CRATE]
            .contains(&&*name);
    ensure!(!is_taken, "the project will depend on a crate called `{name}`; choose another name");
    Ok(name.into())
}

fn write_template(folder: &Path, name: &str) -> io::Result<()> {
    extract(&TEMPLATE, folder)?;
    [folder, &folder.join(INNER_CRATE)].into_iter().try_for_each(|folder| {
        // The template's manifest has an `.in` suffix, or Cargo would take it for one of Kiln's
        // packages.
        let template = folder.join("Cargo.toml.in");
        let manifest = folder.join("Cargo.toml");
        fs::write(manifest, fs::read_to_string(&template)?.replace("{name}", name))?;
        fs::remove_file(template)
    })
}

fn write_sdk(folder: &Path) -> io::Result<()> {
    extract(&SDK, &folder.join("crates/sdk/src"))?;
    extract(&MACROS, &folder.join("crates/macros/src"))?;
    extract(&VALUE, &folder.join("crates/value/src"))?;
    fs::create_dir_all(folder.join("wit"))?;
    SDK_FILES.iter().try_for_each(|(path, text)| fs::write(folder.join(path), text))
}

fn extract(files: &Dir, folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder).and_then(|()| files.extract(folder))
}
