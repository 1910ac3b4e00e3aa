//! Makes an image for native commands that takes only a few megabytes.

use std::{fs, io, path::Path, process::Command};

/// Copies these programs of this machine's `/bin`, with their libraries, under `root`.
pub fn write_image(root: &Path, programs: &[&str]) -> io::Result<()> {
    let programs = Vec::from_iter(programs.iter().map(|name| format!("/bin/{name}")));
    let needs = Command::new("ldd").args(&programs).output()?.stdout;
    let needs = String::from_utf8_lossy(&needs);
    let libraries = needs.split_whitespace().filter(|it| it.starts_with('/') && !it.ends_with(':'));
    for path in libraries.chain(programs.iter().map(String::as_str)) {
        let copy = root.join(&path[1..]);
        if !copy.exists() {
            fs::create_dir_all(copy.parent().unwrap_or(root))?;
            fs::copy(path, copy)?;
        }
    }
    Ok(())
}
