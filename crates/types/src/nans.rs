//! The one way in which the same WebAssembly can compute different bits on different processors.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Which sign and payload a floating-point operation gives a NaN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Nans {
    /// The same on every processor. Code that is heavy with floats then takes about twice as long.
    Canonical,
    /// Whatever an x86-64 processor gives.
    X86_64,
    /// Whatever a 64-bit Arm processor gives.
    Aarch64,
}

impl Nans {
    /// The fastest that this processor can do.
    pub const NATIVE: Self = if cfg!(target_arch = "x86_64") {
        Self::X86_64
    } else if cfg!(target_arch = "aarch64") {
        Self::Aarch64
    } else {
        Self::Canonical
    };
}

impl fmt::Display for Nans {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Canonical => "canonical",
            Self::X86_64 => "x86-64",
            Self::Aarch64 => "AArch64",
        })
    }
}
