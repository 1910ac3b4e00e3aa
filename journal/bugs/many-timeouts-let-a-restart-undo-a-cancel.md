# Many timeouts let a restart undo a cancel

**Found by** independent testing of [transcripts](../transcripts.md).

**How it showed.** A parent started 3,000 timers and cancelled a step. After a restart that step ran and published.

**Cause.** Each timer reads the clock twice, and 4,096 readings in a row were taken for spinning, which ends the record of clocks.

**Fix.** The bound is 131,072, which covers three timers for each task of a release build. That only moves it, so the known issues still list it.

**Cost.** A parent that does spin on a clock records about 400 kB first.

**Test.** Its script, in `testing/known-bugs/fixed` at a632d0b4.
