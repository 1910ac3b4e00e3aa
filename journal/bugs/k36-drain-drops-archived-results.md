# A drain threw away the cached results that its nodes had archived
**Found** independently. Its script showed it at 17a8669.

**How it showed.** After its holders had been drained and stopped, a cached task ran again.

**Cause.** Repair moves only what the catalog lists.

**Fix.** A draining node copies each archived pack to another node's archive, and records where it is, before it is settled. It gives up if its disk hangs or no node takes any. So a drain takes longer by the size of the archive (not measured). It adds a call to the wire protocol.

**Test.** `a_drain_hands_over_the_results_that_its_nodes_have_archived` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
