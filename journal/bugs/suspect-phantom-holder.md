# A late report listed a copy that had been deleted

**Found** independently, at bdb6977.

**How it showed.** A writer was paused until its pack had been collected and forgotten. A result was then reused and joined with one copy, and never repaired.

**Cause.** The catalog counted every holder that any report named, however old the report and whoever sent it.

**Fix.** Only a holder's own `Report` makes its copy count (`catalog/holders.rs`, `store/reports.rs`). Holders that others name are listed as
*hearsay*, which readers try but nothing counts. A report says what is on the disk when it is sent. Each has a number, and the catalog refuses any but a
node's highest. Reuse asks holders that have not reported yet to do so at once, and then goes by the catalog. So a result is a miss while a holder that has
not reported it cannot reach its shard's leader. The wire and disk formats change. The cost in time was not measured.

**Test.** `late_reports_do_not_make_deleted_copies_count` in `crates/store/tests/store/late_copies.rs`, which failed without the fix.
The script and its control now hold.
