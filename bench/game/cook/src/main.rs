//! `cook IMAGE.png TEXTURE.dds`

#[path = "../../../../examples/textures/texture/src/dds.rs"]
mod dds;

use std::{env, fs};

fn main() -> kiln::Result<()> {
    let [_, png, dds] = &env::args().collect::<Vec<_>>()[..] else {
        kiln::bail!("usage: cook IMAGE.png TEXTURE.dds");
    };
    Ok(fs::write(dds, dds::from_png(&fs::read(png)?)?)?)
}
