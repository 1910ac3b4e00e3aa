# A user kept any multiple of their quota by having jobs return what had become free
**Found** independently. Its script showed it at 17a8669.

**How it showed.** With a quota of 4 MB, four jobs returned four earlier arguments of 3 MB each, which were then kept for seven days.

**Cause.** A finished job's arguments and inner results cost their writer nothing, and an output that referred to them was not checked.

**Fix.** Each recount marks the packs that it has let off their writer's quota. A job's result or published object that leads to such packs of its user's is charged for them like a write, and may be refused. A reused result of a whole job then misses. An output that borrows anything costs a read of the catalog for each layer of its user's packs, and a recount one more command for each 512 packs that become free (not measured). What *others* wrote stays free to return, as docs/security.md says.

**Test.** `an_output_must_fit_in_the_quota_even_if_its_data_had_become_free` in `crates/store/tests/store/quotas.rs`, which tests the store's part. It was seen to fail with the fix switched off. The script now holds, and so does its control.
