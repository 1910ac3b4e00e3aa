//! Builds the modules that `src/lib.rs` names.

use std::{env, error::Error, fs, path::Path};

use kiln_toolchain::{BuildOptions, build, build_program};

fn main() -> Result<(), Box<dyn Error>> {
    let (probes, files) = (Path::new("../guests/probes"), Path::new("../guests/files"));
    let guests = [
        ("probes.wasm", build(probes)),
        ("files.wasm", build(files)),
        ("tool.wasm", build_program(files, "tool", &BuildOptions::QUIET)),
    ];
    for (name, guest) in guests {
        // What `main` returns is printed with its line breaks escaped.
        let guest = guest.inspect_err(|error| eprintln!("{error}")).map_err(|_| "no guest")?;
        guest.rerun_if_changed();
        fs::write(Path::new(&env::var("OUT_DIR")?).join(name), guest.wasm)?;
    }
    Ok(())
}
