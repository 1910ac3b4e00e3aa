//! The conversions of specs, outcomes and the other types that many crates share.

use super::Conversion;

pub(super) const CONVERSIONS: &[Conversion] = &[];
