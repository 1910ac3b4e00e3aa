# A user poisoned a cached result for everyone, by storing other bytes under a collected pack's id
**Found** independently, at bdb6977.

**How it showed.** A cached result linked into an uploaded pack. Once that had been collected and forgotten, its writer stored junk under its id. Another user's job then reused the result, which could not be read.

**Cause.** Nothing tied an id to its bytes once the catalog had forgotten it, though stored results name it for a week.

**Fix.** [An uploaded pack's id is its hash](users-two-packs-one-id-hide-object.md), so only the same bytes can ever be stored under it.

**Test.** `a_user_cannot_store_other_bytes_or_links_under_their_own_id_that_is_not_listed` in `crates/store/tests/store/forgery.rs`. It fails with the check switched off. The script that showed it, ported to the new ids, now holds, and so does its control.
