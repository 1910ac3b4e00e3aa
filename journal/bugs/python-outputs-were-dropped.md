# A native Python task succeeded without its outputs

**Found** by independent testing of native Python tasks.

| How it showed | Cause | Fix |
|---|---|---|
| Files that threads, `atexit` handlers or subprocesses finished were lost. | The runner moved `out` as soon as the function returned. | It waits until the item's process has exited and its output is closed. |
| The guide's `cook` gave an empty tree for a `Blob`, or for the second of two files with one path. | Those arrive at absolute paths, and joining one to `out` discards `out`. | That join raises. The caller also fails an item that wrote beside such an input, or beside any input while `out` stayed empty. |
| `out` had the input's folders in it. | The runner made them, so that `out / png` could be written. | It starts empty. The join itself makes those folders, which keeps the guide's code working. |

Refusing a second file with the same path would have moved no path at all, but comparing two versions of a file is ordinary work.
Failing every write inside a `Tree` input would have broken tools that build in their source folder.

**Test.** `outputs`, `late_outputs` and `misplaced_outputs` in `native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python`.
