# A manifest hid that a Python task's outputs were lost

**Found** by independent testing of the Python layer. A native task wrote to `os.path.join(out, source)`, with `source` in a folder that it was given, and wrote a manifest in `out`. The job succeeded with only the manifest.

**Cause.** A folder arrives at an absolute path, so the join leaves `out`. The check for that looked inside a folder only if `out` was empty.

**Fix.** An item that has `out` fails if it leaves any new or changed file among its inputs, whatever `out` holds. The sandbox counts a file that was opened for writing as written, and SQLite opens every database so. Such a file is therefore compared with the input. Wrapping `os.path.join` would have missed `Path(out, source)` and other programs. Giving folders relative paths would have kept the files, but under a name that plain Python does not give them. The price is that a task which leaves scratch files among its inputs now fails, with advice.

**Test.** `misplaced_outputs`, in `native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python`.
