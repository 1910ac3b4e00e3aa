//! `include_dir` does not tell Cargo to notice a new file.

fn main() {
    println!("cargo::rerun-if-changed=guest");
    println!("cargo::rerun-if-changed=image");
    println!("cargo::rerun-if-changed=../../sdk/python/kiln");
}
