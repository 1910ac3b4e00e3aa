# An added operator's job failed with `over_quota`

**Found** by independent testing of operators' tools, at f5ca8c1d.

**How it showed.** A job of an operator from `add-user --operator` stored over half of the free space, and failed. The same job of the first operator succeeded.

**Cause.** The accounts exempted only the name `operator`, and a job's writes are charged to its user.

**Fix.** Shard 0 tells its accounts whom its registry has as operators, also when it is upgraded.

**Test.** `whoever_is_an_operator_has_no_quota` in `crates/shard/src/state.rs`.
