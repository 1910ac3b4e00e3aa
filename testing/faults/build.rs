//! Builds the harness's guests into its binary, so that the binary can be copied to other machines.

use std::{env, error::Error, fs, path::Path};

use kiln_toolchain::{BuildOptions, build, build_program};

fn main() -> Result<(), Box<dyn Error>> {
    let guests = [
        ("audit.wasm", build(Path::new("../guests/audit"))),
        ("tool.wasm", build_program(Path::new("../guests/files"), "tool", &BuildOptions::QUIET)),
    ];
    for (name, guest) in guests {
        let guest = guest.inspect_err(|error| eprintln!("{error}"))?;
        guest.rerun_if_changed();
        fs::write(Path::new(&env::var("OUT_DIR")?).join(name), guest.wasm)?;
    }
    Ok(())
}
