# Writes to `tmp/` of a folder that was mounted at `/` were dropped

**Found** by independent testing of commands.

**How it showed.** Under `kiln exec --dir .::/ -o .`, a WASI program wrote `tmp/a`. If `tmp` was absent or ignored here, the file never came back, and Kiln exited with 0.

**Cause.** The sandbox made its scratch `/tmp` wherever no mount had one.

**Fix.** `exec` sets `keeps_tmp` if a local folder is at the root. `/tmp` then still exists, and is in the result if anything is left in it. The setting is in the key, so no old result is reused.

**Test.** `a_folder_that_is_mounted_at_the_root_has_no_scratch_folder`.

**Cost.** Such a program's litter now comes back.
