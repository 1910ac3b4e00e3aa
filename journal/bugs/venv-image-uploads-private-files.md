# A virtual environment's image had private files

**Found** by independent testing of Python's images.

**How it showed.** Reading the code showed that `bin/postactivate`, which often exports tokens, was uploaded, and all of any checkout that was linked into `site-packages`. No `.kilnignore` applied.

**Cause.** The environment was copied to the cache first, and the cache is uploaded without ignore files.

**Fix.** The one check of `.kilnignore` runs on the environment and on the folders that are linked into it. Hidden files of those folders stay at home, as do shell scripts that no package installed.

**Test.** `an_image_has_no_hook_and_no_private_file_of_a_linked_checkout`.
