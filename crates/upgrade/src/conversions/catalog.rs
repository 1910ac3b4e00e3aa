//! The conversions of the catalog.

use super::Conversion;

pub(super) const CONVERSIONS: &[Conversion] = &[];
