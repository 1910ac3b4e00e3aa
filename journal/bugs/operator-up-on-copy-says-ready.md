# `cluster up` on a copied folder said that its nodes were ready, when the original's had answered

**Found** independently, at bdb6977.

**How it showed.** About one try in four succeeded with no node of the copy running. Commands on the copy then acted on the original.

**Cause.** A copy has the same addresses, names and keys, and a process counted as running before it had bound its port.

**Fix.** `up` asks each address which process listens there, before it starts any node and again at the end, and fails if it is another
folder's.

**Test.** `up_on_a_copy_of_a_running_cluster_starts_nothing` in `crates/cli/tests/cluster/belonging.rs`. It failed without the fix. The
script and its control now hold.
