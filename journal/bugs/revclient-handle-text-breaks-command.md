# Once a handle had been given to a task as text, that text could not be a command's argument

**Found** independently, in a test of the fix of [handles in untyped values](guest-handle-in-untyped-value.md), which caused it.

**How it showed.** `Command::arg(blob.to_string())` failed the child with "invalid type: map, expected a string".

**Cause.** The SDK sends such text on as the handle, and the host does not turn that back into text.

**Fix.** A command's arguments are encoded with all text as text. A task in C that is sent such text still gets the handle.

**Test.** `a_commands_arguments_stay_text_even_if_they_came_as_a_handle` in `sdk/rust/kiln/src/payload/tests.rs`. It was not run without the fix. The script
failed without it, and holds.
