# A byte order mark made a cluster file, a credential or a JSON argument fail with no word of it

**Found** by reading, after the same fault in `.kilnignore`.

**How it showed.** The errors said only that the text was damaged. An argument with the mark was taken for a string.

**Cause.** The parsers were given the bytes as they were.

**Fix.** `cluster.json`, credentials, `authority.pem` and `entrypoints.json` go through `kiln_types::saved_text`, which drops the mark and refuses UTF-16 by name. JSON arguments lose it too.

**Test.** `files_and_arguments_may_begin_with_a_byte_order_mark` in `crates/cli/tests/cluster/operators_files.rs`. It does not try `entrypoints.json`.
