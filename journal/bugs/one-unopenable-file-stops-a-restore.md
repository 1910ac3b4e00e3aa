# One file that could not be opened stopped a whole restore

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** With one data file behind a symlink loop, `restore` failed with `io` and brought back nothing.

**Cause.** Only "not found" counted as damage.

**Fix.** Any such file counts as damaged. A backup replaces it, but keeps it while anything is missing, since it may be sound.

**Test.** `a_file_that_cannot_be_opened_costs_only_its_own_records` in `crates/backup/src/tests.rs`.
