# Two users' sleeping jobs made a third's small build fail

**Found** independently, at fd477b3, in the fix for [the ledger's disk](core-ledger-outgrows-its-disk.md).

**How it showed.** A build of 6 MB failed with `too_much_live_work`, beside jobs of 265 MB and 34 MB.

**Cause.** Each user got seven eighths of what the others left, so latecomers got next to nothing.

**Fix.** Once the room is full, only the largest users are refused. If live jobs alone fill it, the largest user's largest job fails. So a job that has much of a
shard's room can fail because others need some, which some job must. Until it is archived, the ledger may exceed its room.
That rule [has since been replaced](others-work-fails-a-large-job.md), and its test by `users_who_take_all_that_they_can_*` in `crates/ledger/src/tests/room.rs`.

**Test.** `when_the_disks_run_out_of_room_it_is_the_largest_user_whose_job_fails` in `crates/ledger/src/tests/bounds.rs`. It was seen to fail on the code from before. The script holds; its control was not run.
