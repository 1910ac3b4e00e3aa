# `kiln unpin nightly` said "unpinned", and the pin stayed
**Found** by independent testing of the command line, at f5ca8c1d.

**How it showed.** Yesterday's `nightly` was pinned, and today's was not.

**Cause.** The name meant today's job, and the command did not say whether that had had a pin.

**Fix.** It says so, and fails with `ambiguous_name` if another job of that name is pinned.

**Test.** `to_unpin_a_name_whose_latest_job_has_no_pin_names_the_job_that_has` in `crates/cli/tests/cluster/team/outputs.rs`.
