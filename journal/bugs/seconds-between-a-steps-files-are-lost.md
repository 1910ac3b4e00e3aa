# Files that a step wrote seconds apart got one time

**Found** by independent testing of `kiln ninja`.

**How it showed.** A step wrote `x`, slept, and wrote `z`. A later step that compared whole seconds saw a tie.

**Cause.** A result had only the order of its writes.

**Fix.** Each row also says how many whole seconds before the last write it was made. The client backdates the file by that, but never to before the steps that this one followed, and waits up to 2 s for room.

**Test.** `the_seconds_between_two_files_are_kept`.

**Cost.** Such a step's result can wait 2 s. A reused one keeps only 2 s of a longer gap, since waiting for all of it would take as long as running the step.
