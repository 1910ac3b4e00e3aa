//! Prints what `ninja -f FILE -t commands` does, so that the two can be compared and timed.

use std::{
    env,
    error::Error,
    fs,
    io::{BufWriter, Write, stdout},
};

use kiln_ninja::Manifest;

fn main() -> Result<(), Box<dyn Error>> {
    let file = env::args().nth(1).unwrap_or("build.ninja".into());
    let manifest = Manifest::read(&file, &mut |path| fs::read(path))?;
    let mut out = BufWriter::new(stdout().lock());
    for edge in manifest.order(&manifest.defaults()?)? {
        if !manifest.edge(edge).is_phony() {
            writeln!(out, "{}", manifest.command(edge)?.line)?;
        }
    }
    Ok(out.flush()?)
}
