//! Lets an upload find its own records in a stored pack, without learning what else is there.
//!
//! Whoever knows a record's hash can read it, so a client is never sent a pack's manifest. It is sent
//! a one-way hash of each record's hash, which it can recognise only if it has that record already.

use std::sync::LazyLock;

use kiln_types::PackId;
use serde::{Deserialize, Serialize};

use crate::{Hash, PackManifest};

static KEY: LazyLock<Hash> = LazyLock::new(|| blake3::derive_key("kiln 2027-01 fingerprint", &[]));

/// A one-way hash of one record with its links. A collision could only cause an upload to be
/// refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub(crate) fn of(hash: &Hash, links_sum: u64) -> Self {
        let mut input = [0; 40];
        input[..32].copy_from_slice(hash);
        input[32..].copy_from_slice(&links_sum.to_le_bytes());
        let hash = blake3::keyed_hash(&KEY, &input);
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// What a client may know of the records in a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprints {
    /// Which pack.
    pub pack: PackId,
    /// Its [`PackManifest::digest`], by which its holders' answers are compared.
    pub digest: [u8; 16],
    /// Each record's number in the pack, and its fingerprint.
    pub(crate) records: Vec<(u16, Fingerprint)>,
}

impl PackManifest {
    /// The fingerprints of the records that this copy has.
    pub fn fingerprints(&self) -> Fingerprints {
        let records = self.numbered_slots();
        let records = records.map(|(number, it)| (number, Fingerprint::of(&it.hash, it.links_sum)));
        Fingerprints { pack: self.id, digest: self.digest(), records: records.collect() }
    }
}
