# A failed command's output went after a day

A command that exits with another code than 0 still *succeeds* as a task, and its streams are two blobs of its result. Below the root, a result
counts among a job's inner objects, which are kept for one day and not for seven. So `kiln logs` could not show Friday's error on Monday, and it exited with 0.
On disks that were half full, even a short output was left out of the job's record.

The blobs of a failed command's result now count as its log (`objects_of` in `shard/archive/references.rs`). They are kept, and charged, as long as the job.
Its tree of files is not. `kiln logs` fails if it cannot read them.

Keeping only the last MiB of each stream was not built. It would need a second blob for each failure, and the user's quota already bounds the whole.
Jobs that an earlier release had archived kept the lists that it made, until [leaders came to mend those](../what-a-job-keeps.md).

Test: `a_failed_commands_output_lasts_as_long_as_its_job`, which failed before the change.
