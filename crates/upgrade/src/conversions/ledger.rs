//! The conversions of the ledger, and of archived jobs.

use super::Conversion;

pub(super) const CONVERSIONS: &[Conversion] = &[];
