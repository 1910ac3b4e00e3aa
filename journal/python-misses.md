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
At first, any other code's miss counted only beside the script or an input, in a folder of `/` that is not the system's, and for a name that the sources quote. That missed `ChainMap(os.environ, ...)` and Pillow's search for a font, so the default was turned round.

- **Any read of a variable counts.** The exceptions say where a process runs, such as `TERM`, `TMPDIR` and `LC_ALL`, and only when a library reads them. That is still a list, but an omission now gives a refusal and not a wrong answer.
- **A package's miss of a path counts if the task called it,** and not if it is being imported. Matplotlib looks for the system's fonts and its own cache at import, so counting those would refuse every plot, and the user could do nothing about it.
- **What is no secret, and is commonly read, is sent:** the user's name and the tables of `mimetypes`. Refusing those would fail `getpass.getuser()` inside packages. Each is a file of the project's tree, so only a task that reads it depends on it. Fonts are not sent, since they can take hundreds of megabytes and have licences.

Failing each copy of `os.environ` would fail `subprocess.run(env={**os.environ, ...})`. So going through it counts only if the sources quote a variable that is set, or its prefix.

The sandbox's record was not enough. It has only a path's first missing name, and nothing in `/tmp`, which is also the task's home folder. So six functions of `os`, and `open`, are wrapped, and act only when they fail.

The first version took `shutil`'s own `import bz2` for the user's, since `shutil` is plumbing. A module's top level no longer is. It also took any path in `/work` for one above the working folder, and a user may have a `/work`.

## Native code in system folders

The sandbox notes only a path's first missing name. An image has no `/usr`, and every process misses that.

| Option | Why not |
|---|---|
| Blame any miss of `/usr` if the sources quote a path there | That was the first rule, and it [failed every task](bugs/python-quoted-path-failed-every-task.md). |
| Ignore native code's misses there | `cv2.imread("/usr/share/a.png")` would silently give `None`. |
| Note whole paths, by stopping each process at each call | It is slow, and does not say whether the client has the path. The client cannot list all of `/usr`. |
| **Mount an empty folder where each quoted path is** | The sandbox then notes the whole path. The quotes only choose what the client reports, and a task fails only for a path that it missed. |

A miss inside a quoted folder counts too. With `"/usr/local"` quoted, that at first failed a batch that imported SciPy, pandas and Matplotlib, since native code looked for `/usr/local/lib`. So the loader's folders do not count.
A batch runs again when a project begins to quote a path in another system folder, since its mounts change.

## The test host

`kiln.testing` has no sandbox, so it did not see native code miss a file beside an input. Putting the real neighbours there would take time in proportion to the square of a folder's size, and would pass tests that a cluster fails.
So it traces its batches with `ptrace`, which needs no privilege, and notes each call that ends with `ENOENT`. Where that is forbidden, it warns and sees only Python's calls.

## What was beside an input

| Option | Why not |
|---|---|
| A field in each `File` | Rust tasks and the command line would see it, and a plain `Blob` would still lose it. |
| Fail on any miss beside a file from another task | The answer would still depend on which task found it. |
| **Append the trees that the files came from to a call's table of objects** | Only a callee that may start native tasks gets them. |

For a file that a child returns, the parent looks in the trees that it was given or has given, up to 64. For a file from the command line or the client, the facts have its folder's names. If none of those has the file, a miss beside it fails.

A `Blob` or a `Tree` has no name to look for in those trees. So a miss beside one is judged only if the calling task found it itself, or made it, and otherwise fails.

## What is left

- A variable that native code or another program reads. Such a read is a look at the process's own memory, and a shell copies all of it at its start, so nothing can see which name mattered. Sending all variables would upload secrets, and failing every task that runs native code would fail numpy.
- A variable that a package finds by going through all of `os.environ`, for the same reason. tqdm does that as it is imported.
- A computed path in `/tmp`, the home folder or a system folder that native code misses, or that a package misses as it is imported. Nothing tells it from the loader's search for libraries, or from Matplotlib's for its cache.

Test: `native_code_takes_a_variable_for_unset_and_a_computed_system_path_for_absent`.

**Cost.** `kiln run` lists about a dozen folders, and starts `python3` for its `sys.path` if the sources can catch an error. Code that reads a variable which happens to be set at home, such as `CI` or `USER`, now fails with advice.
