# If an older file replaced a source during a build, every later build gave the code that was gone

**Found** independently, at 17a8669.

**How it showed.** A library said "two", and every build gave "one".

**Cause.** Kiln hashed the sources after Cargo had run, and took those for what had been compiled.

**Fix.** Kiln records since when each source has had its bytes, and compares that with when each compilation that read it began. If the bytes came
later and the file's time is earlier, everything is built again. A file that is restored with the same bytes between builds still causes none.

**Test.** `an_older_file_that_replaces_a_source_during_a_build_is_noticed_by_the_next` in `crates/cli/tests/writing/rebuilding.rs`. It was seen to
fail without the fix. The script and its control now hold.
