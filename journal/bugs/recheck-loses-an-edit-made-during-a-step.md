# A recheck lost an edit that was made while a step ran, with no copy

**Found** by independent testing of `kiln ninja`.

**How it showed.** The user edited an unpacked file while its step went on, or an output while a console step ran. The next recheck on this machine replaced it, and kept no copy.

**Cause.** All that changed during a step on this machine was taken for that step's work.

**Fix.** Such files are copied too. If the recheck leaves other bytes, they are saved, and named in one warning.

**Test.** cli `an_edit_during_a_step_here_is_saved_before_a_recheck_replaces_it`.

**Cost.** A recheck copies what its step wrote last time, and warns if that changes. Files beside an output in the build folder are left out, or each new `version.h` would warn. So are those of over 1 MiB: a first version saved a 20 MB package after each commit.

**Still open.** The edit is not put back. A step's own earlier file looks the same, and putting that back [failed ordinary builds](recheck-takes-its-own-file-for-an-edit.md). Test: `an_edit_during_a_step_here_stays_in_its_place`.
