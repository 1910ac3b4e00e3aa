# A deleted cluster's nodes overwrote the next one's ledger

**Found by** independent testing of the operator's tools.

**How it showed.** A user deleted a local cluster's folder without `down`, and made a new cluster there. Within a minute the old nodes wrote their logs over the new ones, and a confirmed pin and job were gone after a restart.

**Cause.** A node locks its folder's inode, but reaches its files by path. It took another's log for a damaged copy of its own, and repaired it.

**Fix.** A node ends once its path no longer leads to the folder that it locked (`stay_in_place` in `node/process/data_dir.rs`). It checks five times a second, and before it replaces or removes any file of the ledger, since a paused node wakes with every timer due.

Reaching every file through the locked descriptor would leave no window for the store either. It was not built: every message would name `/proc/self/fd`, and the key-value library resolves paths by itself.

**Test.** `a_node_stops_when_another_folder_takes_the_place_of_its_own`.
