# A class attribute that a Python client or a child set stayed behind

**Found** by reading the code, after the same had been fixed for an async task's arguments.

**Cause.** A changed attribute is found by comparing the class with its state at import. Only async tasks kept that state, and results were not compared.

**Fix.** A native task keeps it too, and a client keeps it when a task is defined. A result has the attributes that changed while the task ran. Sending every attribute would need no such state, but would refuse a class with a constant tuple, and replace a constant path with the client's.

**Test.** `arguments` and the client's calls, in `native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python`.

**Undone for results.** Independent testing then showed that a child's result replaced its parent's own value: a list of four entries had only the last child's. It also refused a class that cached a regular expression.
A child starts from the imported class, so its changes cannot be merged. They now stay behind like any other global's, and the test asserts that in place of the opposite.

The same testing found that `collections.abc.Set._hash` no longer agreed with a frozenset's 64 bits. It is now told Linux's `sys.maxsize`.
