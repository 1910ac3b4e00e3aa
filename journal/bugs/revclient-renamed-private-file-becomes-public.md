# `kiln exec -o` made a private file readable by all if the program renamed it

**Found** independently, in the fixes that followed bdb6977, which has it too.

**How it showed.** `key`, of mode 600, arrived as `key.bak`, of mode 644.

**Cause.** A tree has no modes, and the client looked for an original only at the same path.

**Fix.** The guest's file system remembers where each mounted entry first was, which costs about 50 bytes and the name for each that it looks up. If a
command has moved or linked any, its result has a fourth handle, `moves`, that lists them. The client gives each the mode of its original, and no more
than that if it replaces another file.

**Test.** `what_a_program_renames_stays_as_private_as_it_was` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix. The
script and its control now hold. `the_result_has_what_was_made_changed_or_moved_and_no_scratch_file_is_stored` now expects that list among the stored
bytes.
