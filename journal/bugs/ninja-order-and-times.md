# Where `kiln ninja` differs from Ninja: order and times

Checked independently: 36 odd build files under both tools, with edits between builds, and a small CMake project and a Meson one through nine builds each.
Each of three nodes was killed in turn while 30 steps appended to one file: it had each line once. Ctrl-C and 20,000 tiny steps were right too.

## Fixed

- A step that carried on without an unordered step's output kept its result if that output's folder was missing too. Only the first missing name is observed. It now follows all that is made in that folder.
- A nested `make` stayed stale through three edits, since times on the cluster derive from bytes. With the default image, a command that names it now runs locally.

## Still open

The first three have tests in `ninja/odd_files.rs` that are expected to fail.

- Any other step that compares times can leave a stale undeclared output, as can `make` in a script or under `--image`. Hiding such outputs from the step would lose what steps append to a log.
- A step that uses an unordered step's undeclared output, or an output among the sources, reads the old one or fails, if it ends first. The next build is right.
- A step that follows an unchanged `restat` output runs again if its result cannot be reused, so its side effects happen twice.
- A step that succeeds without an unordered step's undeclared output, or finds unordered outputs by a pattern, never sees them. Under Ninja that is a race.
- A step fails if it leaves a name that is not UTF-8. A step that copies a folder gets no warning that `.env` was left out of it.

The commit "Reconsider steps that ran too soon, or needlessly" has a design for the second and third. It was never connected to the job, compiled or run.
