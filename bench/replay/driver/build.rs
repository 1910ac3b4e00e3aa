//! Builds `bench/replay/guest`, so that the driver carries its module with it.

use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    let guest = kiln_toolchain::build(Path::new("../guest"));
    // What `main` returns is printed with its line breaks escaped.
    let guest = guest.inspect_err(|error| eprintln!("{error}")).map_err(|_| "no guest")?;
    guest.rerun_if_changed();
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("replay.wasm"), guest.wasm)?)
}
