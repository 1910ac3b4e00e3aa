# With no argument, `kiln tasks` showed an older job
**Found** in the known issues, and again by independent testing under load, at f5ca8c1d.

**How it showed.** It took submits from two machines, or one submit that was killed and then repeated with its key, and leaders whose clocks differed.

**Cause.** Leaders' times of day chose the job unless it was in the machine's list. A job was listed only after its submit had been answered, and not if its key had found it.

**Fix.** Only the list chooses. An id is listed before its submit is sent, and so is a job that a key finds. A machine that has submitted none of the user's jobs lists them and fails, unless there is only one.

**Test.** `with_no_argument_only_this_machines_submits_choose_the_job` in `crates/cli/tests/cluster/team/names.rs`.
