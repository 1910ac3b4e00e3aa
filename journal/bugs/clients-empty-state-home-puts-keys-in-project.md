# An empty `XDG_STATE_HOME` put the local cluster and its private keys in the working folder

**Found** independently, at bdb6977.

**How it showed.** `kiln run` made `./kiln/local`, where `git add .` would take it.

**Cause.** An empty or relative value was taken for a path.

**Fix.** Only an absolute one is, as the specification says.

**Test.** `an_empty_state_home_is_not_the_working_folder` in `crates/cli/tests/cluster/values.rs`. It failed without the fix. The script holds, with
its trigger and without.
