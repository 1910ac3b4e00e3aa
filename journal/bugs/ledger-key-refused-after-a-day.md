# After a day, repeating a submit with its key was refused, although the job was still kept

**Found** independently, at bdb6977.

**How it showed.** Once an argument that had been given by its handle was collected, the same command failed with `unknown_object`.

**Cause.** A submit looked its objects up in the store before it looked for its key.

**Fix.** If an object is unknown, the leader looks for the job, and returns it if it made the same call. The module may be gone too, so the
options that it declares cannot be known: a repeat that leaves out an override finds the job, where it would have got `key_in_use`.

**Test.** `a_key_finds_its_job_after_the_jobs_arguments_have_been_collected` in `crates/cli/tests/cluster/earlier_runs.rs`. It was seen to
fail with the fix switched off. The script now holds, and so does its control.
