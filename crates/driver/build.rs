//! Builds `guest`, so that a client needs no compiler for it.

use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    // A panic keeps the line breaks in the compiler's messages.
    let guest = kiln_toolchain::build(Path::new("guest")).unwrap_or_else(|error| panic!("{error}"));
    guest.rerun_if_changed();
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("driver.wasm"), guest.wasm)?)
}
