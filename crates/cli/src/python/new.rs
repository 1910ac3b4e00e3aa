//! `kiln new --python`.

use std::{fs, io, path::Path};

use include_dir::{Dir, include_dir};

static TEMPLATE: Dir = include_dir!("$CARGO_MANIFEST_DIR/template-python");

/// What to type in the new project.
pub const NEXT_STEPS: &str = "pytest\n    kiln run pipeline.py build texts";

pub fn write_project(folder: &Path) -> io::Result<()> {
    // Running the template's own test would leave bytecode and a cache among its files.
    let folders = [&TEMPLATE].into_iter().chain(TEMPLATE.get_dir("texts"));
    folders.into_iter().try_for_each(|source| {
        fs::create_dir_all(folder.join(source.path()))?;
        source.files().try_for_each(|file| fs::write(folder.join(file.path()), file.contents()))
    })
}
