//! Builds a guest crate into a component: `build-guest FOLDER OUTPUT`.

fn main() -> Result<(), String> {
    let args: Vec<_> = std::env::args_os().skip(1).collect();
    let [folder, output] = &args[..] else { return Err("usage: build-guest FOLDER OUTPUT".into()) };
    let guest = kiln_toolchain::build(folder.as_ref()).inspect_err(|error| eprintln!("{error}"));
    let guest = guest.map_err(|_| "the guest was not built")?;
    std::fs::write(output, guest.wasm).map_err(|error| error.to_string())
}
