# One bit that rotted in a loaded module's file made tasks succeed with wrong results

**Found** independently, at bdb6977.

**How it showed.** After one bit changed, six of eight runs printed the wrong text, and those results were reused for good.

**Cause.** The file was checked once and then mapped, so its pages were read from the disk again, unchecked.

**Fix.** A node copies the file into sealed memory, checks that copy and maps it. The kernel can no longer reclaim a loaded module, nor share it
between the nodes of one machine. So the cache of loaded modules shrank from 2 GiB to 640 MiB, and a node's guests may keep 896 MiB loaded, down from
2.25 GiB. Loading takes one more copy, which was not timed.

**Test.** `damage_to_the_file_of_a_module_that_is_loaded_changes_no_result` in `crates/sandbox/tests/sandbox/modules.rs`. It failed without the fix.
The script holds, with its trigger and without.
