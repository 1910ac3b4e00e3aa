# A cancel by a forgotten id was acknowledged, and missed the task's replacement

**Found** by independent review of [lookalikes](../lookalikes.md).

**How it showed.** A replacement with other arguments ran on after the acknowledgement.

**Cause.** A forgotten task has no spec to compare later calls with.

**Fix.** If the job has the step under none of its ids, the cancel fails with `unknown_task`.

**Test.** `a_cancel_is_not_acknowledged_if_nothing_is_left_to_tell_what_replaces_its_task`.

**Cost.** The user must cancel the id that `kiln tasks` lists now.
