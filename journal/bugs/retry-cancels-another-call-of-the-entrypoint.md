# A retry that left out a cancelled step had another step cancelled

**Found** by independent review of [lookalikes](../lookalikes.md), which caused it.

**How it showed.** A user cancelled `step("docs")`. The retry called only `step("tests")`, which was cancelled in its place, and the job succeeded without it.

**Cause.** The only call of an entrypoint was taken for the cancelled step, whatever its arguments.

**Fix.** An entrypoint alone matches nothing, unless the job has made a fresh start. The call is held, and the job fails with the reason unless the cancelled call follows.

**Test.** `no_call_is_cancelled_for_having_only_the_entrypoint_of_a_cancelled_one`.

**Cost.** A job now fails if a user cancels a step whose argument is the time, and its parent is retried. Kiln sees just the same in both cases.

**Wrong guess.** The rule at first had no exception. Lost data then failed the job of [an earlier bug](fresh-start-undoes-a-clients-cancel.md), whose step had other plain arguments afterwards.

**Still open.** The old guess remains in a job that has made a fresh start. Calls that differ only in their blobs and trees are still matched, or else every fresh start below a cancel would fail its job:
`no_call_is_cancelled_for_differing_only_in_its_data_from_one_that_a_retry_leaves_out`.

To fail such a job instead takes a new format. The match is made while a cancel, a parent's result or `SettleLookalikes` is applied, so released logs would replay differently.
A leader can hold back only the last of those, and has no command that fails a job without matching first.
