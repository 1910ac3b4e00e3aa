//! A pack is a tar file with no times or owners in it, so equal textures make an equal pack.

use std::io::{self, Read, Write};

/// The name in the pack of the file at `path`, if it is an image.
pub fn name(path: &str) -> Option<String> {
    Some(format!("{}.dds", path.strip_suffix(".png")?))
}

pub struct Pack<W: Write>(tar::Builder<W>);

impl<W: Write> Pack<W> {
    pub fn new(output: W) -> Self {
        Self(tar::Builder::new(output))
    }

    pub fn add(&mut self, name: &str, len_bytes: u64, texture: impl Read) -> io::Result<()> {
        let mut header = tar::Header::new_gnu();
        header.set_size(len_bytes);
        header.set_mode(0o644);
        self.0.append_data(&mut header, name, texture)
    }

    pub fn finish(self) -> io::Result<W> {
        self.0.into_inner()
    }
}
