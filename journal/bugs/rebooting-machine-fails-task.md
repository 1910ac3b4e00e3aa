# A machine that kept rebooting could fail a task on each of its nodes in turn

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** A node's quarantine grew with the attempts that one task had lost *on that node*, but the task's count of crashes covers all
nodes.

**Fix.** A loss also counts against the machine's other nodes that have been restarting.

**Test.** `what_a_rebooting_machine_costs_a_task_counts_against_all_its_nodes` in `crates/ledger/src/tests/restarts.rs`. It was seen to fail
with the fix switched off.
