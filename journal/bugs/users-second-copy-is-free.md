# A user pinned ten times their quota, as free "second copies" of tiny packs
**Found** independently, at bdb6977.

**How it showed.** A hostile client was charged for a pack of one byte, hung up, and then stored 1 MiB under the same id on two other nodes for nothing.

**Cause.** An account took the second and third upload of an id for copies of the first. It also remembered an id after a recount had dropped the charge for it.

**Fix.** [An uploaded pack's id is its hash](users-two-packs-one-id-hide-object.md), so it fixes the size. A recount begins by forgetting the ids. A pack whose copies arrive on both sides of that moment is charged twice until the next recount.

**Test.** `a_user_cannot_store_other_bytes_or_links_under_their_own_id_that_is_not_listed` in `crates/store/tests/store/forgery.rs`, and `a_charge_that_a_recount_has_dropped_pays_for_no_later_copy` in `crates/catalog/src/accounts.rs`. Each fails with its fix switched off. The script that showed it, ported to the new ids, now holds, and so does its control.
