# A local step was given the paths of `--map-path`

**Found** by independent testing of `kiln ninja`.

**How it showed.** One step listed files by their mapped paths. A console step found none of them, and made an empty pack with exit code 0.

**Cause.** Steps on the user's machine have no mapping.

**Fix.** Kiln notes the steps that wrote the mapped path into a file: any but a compile, and a link with a run path. If a local step is known to follow one, its result is dropped and it runs locally. If that turns out later, it is rechecked locally first.

**Test.** cli `a_local_step_is_given_no_mapped_path`.

**Cost.** What is compiled from those steps' outputs is not shared between checkouts.

**Still open.** A path that is compiled into a program, or that a step compresses, stays mapped.
