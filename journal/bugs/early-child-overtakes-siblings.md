# A child that was queued early overtook its siblings

**Problem.** A cluster test of the order of tasks failed once. The last of 62 children, which had no hint and a small input, started among the first.

**A wrong guess** was that the 250 ms for measuring inputs had run out, so that the child was sized by its whole tree. A change that limited only fetches was written, and dropped.

**How it was traced.** The same job was run as a first build, and its order printed. It was right in all 35 runs on a busy machine. With nodes paused at random it was wrong once in 123.
That child had been spawned and placed 4.4 ms into the job, so no deadline had passed. The cause was then found by reading.

**Cause.** A child is queued when its spawn is proposed, if nothing waits (`scheduler/early_queueing.rs`). Otherwise it is queued when the spawn commits. Children of the second kind did not count as waiting.
So once the first child had been placed, a later one found the queue empty, and took a free slot ahead of all those between. It needs only two batches of spawns within one commit.

**Fix.** The scheduler keeps each job's latest child that was not queued early, and queues no more of that job's early until that spawn has committed. A scenario of the scheduler holds the sequence.
The cluster test is unchanged. The cost to builds was not measured: such a child waits for one more commit, as the siblings before it do.
