# On three machines, one full disk kept every finished job in the ledger
**Found** independently, in the first fix of [k3-archive-has-two-copies](k3-archive-has-two-copies.md). It was in no release.

**How it showed.** With one of three disks full, no job was archived, so none expired, and a user's results stayed charged until their jobs failed with `over_quota`.

**Cause.** A segment needed a copy on each of three nodes that were up, whether or not they could take one.

**Fix.** A node that is full, has failed or does not answer counts as one that is down. The segment then has two copies until repair can make a third.

**Test.** `a_writer_makes_do_with_two_copies_if_no_node_has_room_for_a_third` in `crates/store/tests/store/holds.rs`. It fails without the fix. The script that showed it now holds, and so does its control.

**Later.** That fix and its test have been replaced: [the jobs now stay in the ledger, and expire there](k3-archive-has-two-copies.md).
