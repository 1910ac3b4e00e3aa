# Python's arguments arrived changed, and `glob` left out links

**Found** by independent testing of Python tasks and their client. The class attribute was a known issue.

| How it showed | Cause | Fix |
|---|---|---|
| A native task got the default that its WebAssembly caller had computed. The client uploaded the folder that a default `Path(".")` named. | The caller filled in defaults. | None is sent. Arguments go by name if one in the middle is left out. |
| `2` arrived as `2.0`, and a `PurePosixPath` as a `Path`. | Two exemptions from the check that a value arrives equal. | Both are gone. Only the command line makes a word a float. |
| A child read the class attribute that its parent had replaced. | Only fields were sent. | An async task also sends those attributes of a dataclass that it has changed since the import. |
| `glob` and `files` left out symlinks. | They passed over them. | They follow a link inside the tree, and raise for any other. `**` enters none, as in `pathlib`. |
| Outside WebAssembly, a tree lacked `./a`. | The stand-in for the host did not check paths. | It refuses them as the host does. |

Sending every class attribute would have needed no record of the import, but it would have repeated the bug with defaults: a native task would get its caller's `os.cpu_count()`.
A client has no such record, so a class attribute that a client sets is a global like any other, and stays at home.

**Tests.** `an_async_task_has_the_sizes_modes_links_and_arguments_of_plain_python`, `a_native_task_computes_its_own_defaults_after_an_optional_import`, and `arguments` in `native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python`.
