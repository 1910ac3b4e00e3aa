# A parent that polled a child with `now_or_never` never saw it end

**Found** independently, at bdb6977.

**How it showed.** It met its time limit, though the child had long ended.

**Cause.** Only the executor asked the host about ends, and such a loop never returns to it.

**Fix.** [A task that is polled twice in one turn asks the host itself](guest-reads-starve-joins.md).

**Test.** The end of `reads_let_ends_and_timers_through` in `testing/guests/probes/src/rules.rs`. Without the fixes that test hung at an earlier step.
The script holds, with its trigger and without.
