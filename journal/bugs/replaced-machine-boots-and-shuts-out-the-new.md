# After a replaced machine had booted once more, the node's new process was shut out for good, and said nothing

**Found** independently, at 59c2720.

**How it showed.** While both ran, status said healthy. After the old one had gone, the node stayed down, and its process logged nothing.

**Cause.** The roster turns an incarnation away for ever once another has followed it, and the leader just hung up on it.

**Fix.** The leader tells it. It logs that, and `kiln status` names both addresses. Once the other process is down it exits with 1, so that its unit starts it
again as a new incarnation. It does not exit sooner, or two units would displace each other without end. The wire format changes.

**Test.** `a_process_that_has_been_replaced_is_told_so_and_when_its_successor_is_gone` in `crates/shard/tests/shard/sessions.rs`. Only the script shows the exit. The test was seen to fail with the fix switched off. The script and its control hold.
