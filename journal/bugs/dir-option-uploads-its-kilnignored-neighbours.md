# `--dir` uploaded its ignored neighbours

**Found by** independent testing of uploads.

**How it showed.** With `vendor/` in `.kilnignore`, `--dir vendor/sdk` also sent `vendor/licensed/key.h`. A build folder below an ignored folder did the same.

**Cause.** Every folder above a `--dir` or the build folder was exempt, and entries inherited only their folder's verdict.

**Fix.** `Ignores` in `files` judges each path by all the folders above it, for every upload. A `--dir` that is private is refused.

**Test.** `no_option_and_no_place_of_the_build_folder_gets_round_an_ignore_file`.
