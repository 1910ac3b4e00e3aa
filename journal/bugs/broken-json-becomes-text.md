# A JSON argument with a typing error reached the task as a string

**Found** independently, at 17a8669.

**How it showed.** `{"level": 9,}` for a `serde_json::Value` ran the job with its defaults, and it succeeded.

**Cause.** Any word that was not JSON was taken for a string, so that names need no quotes.

**Fix.** A word that begins with `{`, `[` or `"` must be JSON, unless its parameter is text or a path.

**Test.** `json_with_a_typing_error_is_not_taken_for_a_string` in `crates/cli/src/jobs/arguments.rs`, which fails without the fix. The
script holds, with its trigger and without.
