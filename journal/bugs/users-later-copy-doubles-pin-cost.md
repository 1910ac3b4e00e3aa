# One user doubled what another's existing pin cost

**Found** independently, at bdb6977.

**How it showed.** Mallory had a task write the bytes of Alice's pinned file, and committed that copy. Alice was then charged for both.

**Cause.** A commit of a copy that already had the name superseded every other copy, and a pin on a superseded copy needs the named one too.

**Fix.** A commit supersedes only the copies that fail a walk. It costs a walk of each other named copy (not measured).

**Test.** `committing_a_named_copy_takes_the_name_from_no_whole_one` in `crates/store/tests/store/forgery.rs`, which failed without the fix.
The script and its control now hold.
