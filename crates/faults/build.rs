//! Builds the harness's guest into its binary, so that the binary can be copied to other machines.

use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    let guest = kiln_toolchain::build(&kiln_toolchain::repository_guest("audit"));
    let guest = guest.inspect_err(|error| eprintln!("{error}"))?;
    guest.rerun_if_changed();
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("audit.wasm"), guest.wasm)?)
}
