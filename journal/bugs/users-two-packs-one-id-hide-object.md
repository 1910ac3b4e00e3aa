# A user hid another's pinned object, by storing two packs under one id
**Found** independently, at bdb6977.

**How it showed.** A hostile client stored a folder with true links on three nodes, and the same folder with false links on a fourth, under one pack's id, before the catalog
had heard of either. A task on the fourth node followed the false links, and its result gave a hollow pack the name of another user's pinned folder. Every `kiln get` of that failed.

**Cause.** An upload's ids were a prefix and a counter. Only the catalog's digest tied one to its bytes, and only while the catalog listed it.

**Fix.** An uploaded pack's id is a hash, keyed by the upload's secret, of its records and their links (`format/upload_key.rs`). Each node that a client sends it to checks that.
The packer links by draft ids, and replaces them as it seals each pack. A write also goes on to its report if the client hangs up, so the pack has a writer.
It changes the wire protocol. An upload's packs now fall in all shards, and its Merkle nodes (not its chunks) are encoded and hashed a few more times, which was not measured.
An id has 128 bits, so a writer who can afford 2^64 hashes could still make two packs with one id. The catalog's digest is still checked for that reason.

**Test.** `a_user_cannot_store_other_bytes_or_links_under_their_own_id_that_is_not_listed` in `crates/store/tests/store/forgery.rs`. It fails with the check switched off. The script that showed it, ported to the new ids, now holds, and so does its control.
