# Any node could be told that it was alone

**Found** as a lead by independent testing of pools: `kiln cluster join TOKEN --set alone=true` was accepted, and the node ran tasks.

**Cause.** Nothing checked the setting. By the code, such a node ships a pack until it has one copy, and then reports its task. No loss was
shown: in one trial, a job's result had three copies by the time that they were counted.

**Fix.** `--set` refuses `alone`. A node refuses to start with it if it is transient or has several contacts. A steady node whose file is
edited by hand to have `alone` and only one contact still starts.

**Test.** `no_node_of_a_larger_cluster_may_confirm_data_alone`.
