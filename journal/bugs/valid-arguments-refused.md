# `kiln run` refused four kinds of argument that the documents allow

**Found** independently, at 17a8669.

**How it showed.** It refused a user's own `Tree<u32>`, a string that is the handle of nothing stored, `"inf"` inside a tagged enum, and
`-1e-5`.

**Cause.** In turn: only a type's outer name was looked at; such a string became an object of the job; Serde buffers a tagged enum without
saying which fields are numbers; and clap knows only some negative numbers.

**Fix.** `Blob` and `Tree` are paths only if they have no parameters. A command line that clap refuses is tried again with its negative numbers marked
as values. When Serde refuses `"inf"` because it wanted a float, its error points at that very text, and the decoder tries again with that one as a
number. [An earlier try](nan-text-becomes-null.md) took all such text for numbers. That search was quadratic, and [has been replaced](../values.md).

**Test.** `a_generic_type_called_tree_is_not_a_folder` in `crates/cli/src/jobs/arguments.rs`, and
`any_negative_number_is_an_argument_and_options_may_follow_it` in `crates/cli/tests/cluster/values.rs`, and
`a_number_that_is_not_finite_is_read_inside_a_tagged_enum` in `crates/client/tests/values.rs`. Each fails without its fix.

**Still open.** Text that is the handle of nothing stored. The command line cannot tell it from a handle, and [a fix](missing-blob-becomes-text.md) gave tasks
wrong values. `any_text_can_be_given_inside_an_argument` in `crates/cli/tests/cluster/open.rs` shows it, and has replaced its script.
