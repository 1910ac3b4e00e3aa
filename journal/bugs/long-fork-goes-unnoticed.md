# A long fork went unnoticed

**Found** while the guard against forks was written. Three of four replicas were restored from old copies, and went on for a while. The intact one then followed them.

**Cause.** Commits were compared by term and index. The fork had used the same ones again, or had purged them.

**Fix.** A log keeps its eras. [The decision](../a-disk-of-any-age.md#never-dropping-a-commit) has the options.

**Tests.** `a_fork_that_has_passed_the_last_commit_in_the_same_term_is_stopped` and `a_fork_that_has_compacted_its_log_beyond_the_last_commit_is_stopped`.
