# A late copy of a submit with a key started a second job, once the first had been deleted

**Found** independently, at d3f51a3.

**How it showed.** A repeated `kiln submit --key K` was delayed, sent again, and told the old job's id. The user deleted that job. The first copy then arrived and ran a job that no command had returned.

**Cause.** Each submit proposes a new id. If its key found a job, nothing recorded that id, so with the key free it looked new.

**Fix.** The ledger remembers which job such an id found (`note_repeat` in `ledger/retention/mod.rs`), for at least as long as it remembers that job's own id, and up to 50,000 for each user in a shard.
A later copy finds that job, or is told that it has gone. That covers expiry, a submit that was refused with `key_in_use`, and one whose arguments were no longer stored, which now costs a commit.
The ledger's format changes, and each such submit takes about 170 bytes of it.

**Test.** `a_key_finds_its_job_until_that_goes_and_an_id_is_not_used_twice` in `crates/ledger/src/tests/retention.rs`. It used to require that the late copy start a job. It now requires that
it does not, and that a submit with a new id does. It fails without the fix. `an_expired_job_says_so_and_its_key_makes_a_new_one` in `crates/shard/tests/shard/clients.rs` was changed in the same way. The script now says HELD.
