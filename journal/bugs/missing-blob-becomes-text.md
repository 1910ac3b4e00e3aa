# A handle that the cluster lacked reached a task as text, and the job succeeded

**Found** independently. [A fix that never landed](valid-arguments-refused.md) caused it.

**How it showed.** An untagged `File(Blob) | Text(String)` worked on the handle's text.

**Cause.** A submit that was refused for an unknown object was sent again with that handle as text.

**Fix.** That was undone.

**Test.** `the_handle_of_nothing_is_refused_even_where_text_may_be_meant` in `crates/cli/tests/cluster/values.rs`. Its opposite passed with the fault
in place.
