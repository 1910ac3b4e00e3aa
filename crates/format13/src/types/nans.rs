//! The one way in which the same WebAssembly can compute different bits on different processors.

use serde::{Deserialize, Serialize};
use std::fmt;
/// Which sign and payload a floating-point operation gives a NaN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Nans {
    /// The same on every processor. Code that is heavy with floats then takes about twice as long.
    Canonical,
    /// Whatever an x86-64 processor gives, running the code of this version of Wasmtime.
    X86_64([u8; 3]),
    /// The same for a 64-bit Arm processor.
    Aarch64([u8; 3]),
}

impl fmt::Display for Nans {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (processor, [major, minor, patch]) = match self {
            Self::Canonical => return f.write_str("canonical"),
            Self::X86_64(version) => ("x86-64", version),
            Self::Aarch64(version) => ("AArch64", version),
        };
        write!(f, "{processor} (Wasmtime {major}.{minor}.{patch})")
    }
}
