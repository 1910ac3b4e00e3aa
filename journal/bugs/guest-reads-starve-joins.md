# While one future of a task awaited reads, no child's end and no timer reached the others

**Found** independently, at bdb6977.

**How it showed.** `select` picked a scan of 10 s over a child that had ended in milliseconds. A loop of `now_or_never` never saw an end.

**Cause.** The executor asked the host only when nothing was awake, or after polls in which no read had yielded.

**Fix.** Between reads it fires timers, and asks for ends if any future awaits a child. A task that is polled twice without a return to the executor
asks too. A parent that reads while it awaits children now makes a host call for each round of reads, and offers its slot for 25 ms in each 250 ms, as
any polling parent does.

**Test.** `reads_let_ends_and_timers_through` in `testing/guests/probes/src/rules.rs`, which runs on a cluster and natively. The native run hung
without the fix. The script holds, with its trigger and without.
