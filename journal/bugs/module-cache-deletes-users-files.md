# The cache of modules deleted a user's files

**Found by** independent testing of the operator's tools.

**How it showed.** After `kiln cluster up --dir .` in a project with a folder called `modules`, the first job deleted 178 of the 1,200 files there.

**Cause.** Eviction took any file in the folder for a draft that a crash had left.

**Fix.** A draft is now named for its module, and eviction looks only at such names. A draft that an earlier release left behind stays. The node's other two caches empty their folders, so a node refuses a folder that is not marked as a node's and has files in either.

**Tests.** `the_cache_of_modules_evicts_none_*` and `a_users_folder_is_refused_if_*`.
