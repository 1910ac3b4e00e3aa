//! File contents that are generated while they are written.

use std::io::{self, Write};

use bytes::Bytes;

type Writing = dyn Fn(&mut dyn Write) -> io::Result<()> + Send;

/// The contents of a new file. A real disk runs it on the thread that waits for the write, so that
/// encoding a snapshot holds nothing up and needs no buffer of the snapshot's size.
pub struct LazyBytes(Box<Writing>);

impl LazyBytes {
    /// `write` may be called more than once, and must write the same each time.
    pub fn new(write: impl Fn(&mut dyn Write) -> io::Result<()> + Send + 'static) -> Self {
        Self(Box::new(write))
    }

    /// Writes it all.
    pub fn write_to(&self, out: &mut dyn Write) -> io::Result<()> {
        self.0(out)
    }

    /// All of it, in memory.
    pub fn to_vec(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.write_to(&mut bytes).map(|()| bytes)
    }
}

impl<B: Into<Bytes>> From<B> for LazyBytes {
    fn from(bytes: B) -> Self {
        let bytes = bytes.into();
        Self::new(move |out| out.write_all(&bytes))
    }
}
