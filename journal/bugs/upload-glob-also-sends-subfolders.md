# `--upload 'gen/*.h'` also sent subfolders

**Found by** independent testing of uploads.

**How it showed.** It sent `gen/private/key.h`.

**Cause.** The library's `*` matched `/`.

**Fix.** All of `kiln ninja`'s globs use the matcher of `.kilnignore`.

**Test.** `options_send_just_what_they_name`.
