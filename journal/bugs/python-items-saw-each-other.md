# The items of a Python batch saw each other

**Found** by independent testing of native Python tasks. Part of it was a known issue.

**How it showed.** An item got what earlier ones had put in a package's state, a `functools.cache`, an object that pickle does not show whole, or a scratch file whose name began with `tmp` or a dot. The results were cached and shared.
A task did not find the file that its top level had written, and `kiln.testing.run` gave one file's cached text for another.

**Cause.** A batch was one process. A checksum of the user's globals and of some names in `/tmp` was meant to notice changes, and missed all that it did not list.

**Fix.** Each item has its own process and empty scratch folders, and the checksum is gone. The test host runs the same runner. [python-items](../python-items.md) has the design and its cost.

**Tests.** `an_item_sees_nothing_that_another_changed`, and `arguments` in `native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python`.
