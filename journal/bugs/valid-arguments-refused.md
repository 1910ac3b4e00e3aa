# `kiln run` refused four kinds of argument that the documents allow

**Found** independently, at 17a8669.

**How it showed.** It refused a user's own `Tree<u32>`, a string that is the handle of nothing stored, `"inf"` inside a tagged enum, and
`-1e-5`.

**Cause.** In turn: only a type's outer name was looked at; such a string became an object of the job; Serde buffers a tagged enum without
saying which fields are numbers; and clap knows only some negative numbers.

**Fix.** `Blob` and `Tree` are paths only if they have no parameters. If a submit is refused for an unknown object, the strings that need
not be handles and that name nothing are sent as text, with a note. So a mistyped handle inside a struct now fails as the task starts, and
not at the submit. A value that cannot be decoded, and has such text as `"inf"`, is decoded once more with that as a number. That cannot
serve a buffered value with both a string and a number spelt so, which is still refused. A command line that clap refuses is tried again
with its negative numbers marked as values.

**Test.** `a_generic_type_called_tree_is_not_a_folder` in `crates/cli/src/jobs/arguments.rs`,
`a_number_that_is_not_finite_is_read_inside_a_tagged_enum` in `crates/client/tests/values.rs`, and
`the_handle_of_nothing_is_text_where_text_may_be_meant` and `any_negative_number_is_an_argument_and_options_may_follow_it` in
`crates/cli/tests/cluster/values.rs`. Each fails without its fix. The script holds, with its trigger and without.
