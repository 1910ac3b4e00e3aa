//! Which waiting task goes to which node.

mod standing;

pub use standing::{Load, Standing};
