# Python's blobs and trees emptied, overwrote, dropped and leaked files

**Found** by independent testing of Python's client and test host.

| How it showed | Cause |
|---|---|
| `kiln.testing.run(tidy, path).download(path)` truncated each file that the task passed on. | A `Path` argument was only the file's name, and `download` opened the target before it read the source. |
| `Tree.merge(results).download(folder)` overwrote a folder that `result.download` refuses. | Only a stored tree went through `kiln get`. |
| `Tree.from_path` uploaded what `.kilnignore` lists, and a merged tree lost files if `TMPDIR` was below one. | Python copied the folder, and the copy was uploaded as if it were the user's. |
| A result never equalled a local tree. | A local object had a SHA-256 in place of a handle. |
| `tools/../art` named another folder if `tools` was a symlink. | `os.path.abspath` removes `..` from the text. |

**Fix.** Python no longer reads or writes the user's files itself. `from_path` has the `kiln` program copy what `kiln put` would store into a file with no name, with each handle.
To upload, write or name an object, Python describes it as the pieces that an upload takes, and the program gives those to the uploader, to `kiln get`'s staging folder, or to the tree builder.

| Option | Why not |
|---|---|
| Upload at `from_path` | A test has no cluster, and looking at a folder would send it. |
| BLAKE3, the chunker and the ignore rules in Python | That is a second imitation. |
| A store in a temporary folder | It can lie inside the folder that is being copied, a crash leaves it, and anything can change it. |

**Cost.** Each `from_path` and `download` starts the program, and so does the first `==` or `hash` of a blob that was made from bytes. `kiln.testing.run` now needs the program, which the wheel has, and copies its inputs.
`submit` still uploads a `Path` directly, with the index. A native task has no program, so `str(blob)` raises there, where it used to give a text that was no handle.

**Test.** `outside_a_task_objects_are_snapshots_with_the_handles_and_guards_of_put_and_get`.
