# A job with many small results filled the replicas' disks, and stopped its shard

**Found** independently, at fd477b3, in the fix for [the ledger's disk](core-ledger-outgrows-its-disk.md).

**How it showed.** 90,000 children that each failed eight times, with messages of 800 bytes, filled disks of 240 MiB.

**Cause.** A result of up to 1 KiB was always taken, and the records of further attempts were not counted.

**Fix.** Results of any size are checked, and those records are counted. Whatever makes live jobs fill the room [ends the largest](others-jobs-fail-a-small-build.md).

**Test.** `small_results_cannot_take_a_job_past_the_disks_room` in `crates/ledger/src/tests/room.rs`. It was seen to fail on the code from before. The script holds; its control was not run.
