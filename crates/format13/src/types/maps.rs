//! Decodes maps without trusting the length that they claim.

use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
/// For `#[serde(deserialize_with)]` on a map of `imbl`'s. Its own decoder first allocates room for as
/// many entries as the input claims, which aborts the process if that number is wrong.
pub fn decode_map<'de, D, K, V, M>(from: D) -> Result<M, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord,
    V: Deserialize<'de>,
    M: FromIterator<(K, V)> + IntoIterator<Item = (K, V)>,
{
    Ok(BTreeMap::deserialize(from)?.into_iter().collect())
}
