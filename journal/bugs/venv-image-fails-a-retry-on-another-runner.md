# A virtual environment's image failed a retry on another runner

**Found** by independent testing of Python's images.

**How it showed.** The same command with the same `--key` gave `key_in_use` when the workspace had another path.

**Cause.** Each `RECORD` has the hashes of commands whose first lines hold the environment's path. `direct_url.json`, `.pth` files and the first lines that an installer writes for a path with a space have it too.

**Fix.** A `RECORD` keeps only the files that the image has in `site-packages`. The notes of installers, editable installs and absolute lines of `.pth` files are left out, and both forms of first line are rewritten.

**Test.** `equal_environments_at_two_paths_give_one_image`.
