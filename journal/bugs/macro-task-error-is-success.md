# A task that `macro_rules!` declared succeeded when it returned an error

**Found** independently, at d3f51a3.

**How it showed.** `kiln run` printed `{"Err": "bad input"}`, exited 0 and wrote what the task had published.

**Cause.** A `$shape:ty` reaches the attribute inside unseen parentheses, so its `Result` was taken for a plain value.

**Fix.** The attribute looks through parentheses, here and where it checks types.

**Test.** `a_task_that_a_macro_declared_fails_with_its_error` in `testing/guests/probes/src/rules.rs`. It does not compile without the fix. The script
and its control now hold.
