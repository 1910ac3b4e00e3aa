//! Builds the interpreter if it is not cached, and prints its path.

fn main() -> anyhow::Result<()> {
    println!("{}", kiln_python::interpreter()?.display());
    Ok(())
}
