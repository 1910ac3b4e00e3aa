//! The one way in which the same WebAssembly can compute different bits on different processors.

use std::fmt;

use serde::{Deserialize, Serialize};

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

/// Where both operands are NaNs, the compiler's order of operands decides which payload survives.
const WASMTIME: [u8; 3] = [48, 0, 12];

impl Nans {
    /// The fastest that this processor can do.
    pub const NATIVE: Self = if cfg!(target_arch = "x86_64") {
        Self::X86_64(WASMTIME)
    } else if cfg!(target_arch = "aarch64") {
        Self::Aarch64(WASMTIME)
    } else {
        Self::Canonical
    };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn native_nans_name_the_version_of_wasmtime_that_is_built() {
        let [major, minor, patch] = WASMTIME;
        let locked = format!("name = \"wasmtime\"\nversion = \"{major}.{minor}.{patch}\"\n");
        assert!(include_str!("../../../Cargo.lock").contains(&locked), "update `WASMTIME`");
    }
}
