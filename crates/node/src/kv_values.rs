//! Encodes and decodes the values that a node keeps in the key-value store.

use kiln_kv::{Key, Kv, Lookup};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// The values under `key`, newest first. The store is best effort, so a failed read gives none, and a
/// value that does not decode is skipped. `max_bytes` is passed to [`Kv::get`].
pub(crate) async fn get_decoded<T: DeserializeOwned>(
    kv: &Kv,
    user: &str,
    key: Key,
    max_bytes: usize,
) -> Vec<T> {
    let Some(Lookup::Found(values)) = kv.get(user, &[key], max_bytes).await.pop() else {
        return Vec::new();
    };
    values.iter().filter_map(|value| postcard::from_bytes(value).ok()).collect()
}
