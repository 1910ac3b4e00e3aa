# Telling "not sent" from "absent" in Python tasks

A task has the user's Python files and nothing else, so `os.getenv`, `exists` and `try: import` could each take a branch that plain Python would not. [The earlier rule](python-wrong-answers.md#data-files-beside-the-script) covered two folders.

**The rule now:** a miss is true only if the client's facts show that the user's machine would miss too. If they show that it would not, or say nothing, the task fails.

| Option | Why not |
|---|---|
| Ask the client at each miss | A job outlives its client. |
| Send the variables and files that the sources name | That uploads secrets, and misses computed names. |
| Fail on every miss | Each import misses, and so does `if not path.exists()`. |
| One file of checksums, as before | Every import now asks, so each cached task would depend on all of the user's names, and no colleague would reuse it. |
| **A tree with an entry for each fact's checksum** | A task depends only on the facts that it asked for. |

A native task does not judge its own misses. It notes them in its result, and its caller judges. So a batch is still shared between users whose machines differ, and each gets their own verdict.

## Who is asking

Packages and the standard library miss all the time: `TMPDIR`, `/etc/mime.types`, optional accelerators. So a miss counts in full only if the nearest frame that is not plumbing, such as `os` or `pathlib`, is the user's.
Any other code's miss counts beside the script or an input, in a folder of `/` that is not the system's, and for a path, a program or a variable that the sources quote.

Failing each copy of `os.environ` would fail `subprocess.run(env={**os.environ, ...})`. So going through it counts only if the sources quote a variable that is set, or its prefix.

The sandbox's record was not enough. It has only a path's first missing name, and nothing in `/tmp`, which is also the task's home folder. So six functions of `os`, and `open`, are wrapped, and act only when they fail.

The first version took `shutil`'s own `import bz2` for the user's, since `shutil` is plumbing. A module's top level no longer is. It also took any path in `/work` for one above the working folder, and a user may have a `/work`.

## What was beside an input

| Option | Why not |
|---|---|
| A field in each `File` | Rust tasks and the command line would see it, and a plain `Blob` would still lose it. |
| Fail on any miss beside a file from another task | The answer would still depend on which task found it. |
| **Append the trees that the files came from to a call's table of objects** | Only a callee that may start native tasks gets them. |

For a file that a child returns, the parent looks in the trees that it was given or has given, up to 64. For a file from the command line or the client, the facts have its folder's names. If none of those has the file, a miss beside it fails.

## What is left

- A variable that C code or a subprocess reads, since nothing sees that, or whose name only a package knows. Failing those would fail on `TERM` and `DISPLAY`. Test: `a_task_takes_a_variable_for_unset_if_only_a_package_knows_its_name`.
- A computed path in `/tmp` or a system folder that such code misses. Nothing tells it from the loader's search for libraries.

**Cost.** `kiln run` lists about a dozen folders, and starts `python3` for its `sys.path` if the sources can catch an error. Code that reads a variable which happens to be set at home, such as `CI` or `USER`, now fails with advice.
