# A recheck removed or overwrote a folder that was moved into unpacked sources

**Found** by independent testing of `kiln ninja`.

**How it showed.** The user moved a folder into unpacked sources, or in their place. A recheck removed or replaced its files, and exited 0.

**Cause.** Edits were found by each file's own change time, which moving its folder leaves alone.

**Fix.** A file that is older than the step's run counts as an edit if a folder above it was created in that run, or has been renamed since. On the cluster, the copy of any replaced file that is older than the run is named.

**Test.** cli `a_folder_that_is_moved_into_unpacked_sources_or_in_their_place_is_an_edit`.

**Still open.** On this machine only plain files are guarded, and no fix was tried for others. Test: `a_symlink_in_unpacked_sources_stays`.
