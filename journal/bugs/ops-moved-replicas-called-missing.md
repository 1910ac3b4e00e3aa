# After nodes moved to other addresses, `status` called their running replicas missing

**Found** independently, at bdb6977.

**How it showed.** It said that two disks must return, although `force-recover` brought everything back.

**Cause.** Answers were matched to members by the addresses in the log, which cannot change without a quorum.

**Fix.** A replica's status names its node and each member's latest address, and the survey goes by nodes.

**Test.** `replicas_that_have_swapped_addresses_are_each_known_by_name` in `crates/cli/tests/cluster/addresses.rs`. It failed without the
fix. The script and its control now hold.
