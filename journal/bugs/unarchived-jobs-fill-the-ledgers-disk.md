# While finished jobs could not be archived, ten users' jobs filled the ledger's disks, and the shard stopped for good

**Found** independently, at 59c2720, in the fix for [a small build](others-jobs-fail-a-small-build.md).

**How it showed.** One store of three was full. No job was refused, and every replica stopped.

**Cause.** Each user could have half as much as the largest, and what bounded the sum left out the jobs that had ended.

**Fix.** [The ledger takes nothing past its room](others-work-fails-a-large-job.md), whether jobs have ended or not. A job that does not fit beside the finished ones is
refused, or waits until they are stored or deleted. They take no part of the pool, so they hold up nothing that does fit.

**Test.** `finished_jobs_that_cannot_be_stored_hold_up_only_what_does_not_fit_beside_them` in `crates/ledger/src/tests/room.rs`. Seen to fail with the waiting switched off. The script took a job that waits for one that hangs, and
has been ported (`testing/known-bugs/fixed/unarchived-jobs-fill-the-ledgers-disk` at a632d0b4). It holds; its control was not run.

**Later.** That port passed over failed jobs, full disks and failed commands, and had no deadline. It now checks all four, and its control allows no job to wait.
Both hold. It found that a user with no other job can be refused, which is [still open](unarchived-job-holds-anothers-for-ever.md) and has a test of its own. The script requires such a job to succeed once there is room.
