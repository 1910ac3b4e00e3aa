# What `kiln ninja` takes for a source

[One rule](ninja-uploads.md) has replaced this design.

## The problem

[No file that a step made is uploaded](ninja-undeclared-reads.md), but every file counted as a source unless something showed that it was made: a declaration, or a time at which a script was known to be running.
So whatever left no record was sent, even if it came from a key: a script that failed under Ninja, one that ran from another build folder, a process that a script left behind, the generator, and another project's build.
Each fix had added another way to guess when a script ran.

## The rule

**A file is uploaded only if something says that it is a source, or it is accounted for by sources.** A file's time never says that it is a source.

| Where the file is | It is a source if |
|---|---|
| In a Git checkout | Git tracks it, and has not been told to overlook its changes. Or it is new: Git does not ignore it, and no source, script or build file of the last commit has its name. |
| In a build folder, of any project | Git tracks it. |
| Elsewhere, as in a tarball | No `.gitignore` names it. |

A commit that names a file which it does not contain expects something to make that file. That is what tells a script's `key.h` from the user's `new.h`, which only uncommitted work names.
A mistake in that direction keeps a few compiles on the client, until `git add`.

An ignored folder starts afresh if it holds this project, a `CMakeLists.txt`, a `meson.build` or Python's packages, or if `--dir` names it. Otherwise `FetchContent`, Meson's wraps and a `.venv` with CMake in it would stop working.

## What configuring writes

| Option | Verdict |
|---|---|
| Withhold all of it | Every compile of GLib and LLVM includes such a header. |
| Have the farm configure again, and compare | Exact. But it needs the cache, which has the passwords, and all of the sources and much of `/usr`. It also puts a whole configure before the first compile. Not built. |
| Match each header against its template and the cache | Meson's `config.h` has no template, many values are not in the cache, and `-DAPI_KEY=` is. Not built. |
| **Send it only if each of its words is in text that may be sent** | Chosen (`private/vocabulary.rs`). |

That text is the generator's inputs that are sources, sources of the same name, the names of files and of the system's libraries, options that are folders, and what CMake has found out about the compiler.
Other options and variables are left out. Sizes and versions are computed, so a number passes if it has at most four digits besides 0. Six numbers or short words in a row must be such a row of that text, which stops an array of bytes.

The first try had only the generator's inputs. It failed on Meson's own comment, on GLib's version `7406`, dav1d's `16BPC` and SDL's `libX11`. Each of those would have kept a whole project on the client.

`--list-files` then gave these differences from the old rule, with the projects as tarballs. GLib, OpenTTD, LLVM and SDL gave the same as checkouts.

| Project | Files before | No longer sent |
|---|---|---|
| GLib, dav1d, curl, libarchive | 1,312, 260, 817, 634 | One of the generator's own probes of the compiler, each |
| OpenTTD, Bullet, SDL | 1,222, 660, 1,092 | None |
| LLVM, all targets | 6,146 | `LibraryDependencies.inc`, which one compile of `llvm-config` includes |

The rule was fitted to all of those but Bullet and libarchive. Another project may have a word in `config.h` that it lacks, such as a commit's hash. Its compiles then run on the client, with a warning that names the line and `--upload`.

A new header in LLVM's checkout cost about 1.5 s of processor time in an unoptimised build, to search the commit for its name. A checkout with no such file pays for one `git ls-files`.

## Why the record of times stays

The plan was to delete it. But take a tarball, or a tracked file with an uncommitted edit. A script that writes a header there leaves the same disk as a user who saves that header, and the user's edit must reach the farm.
Without the record, a script that Kiln itself had run would leak there, which it does not today. So the record remains, only to withhold, and a file with its committed bytes is exempt.
A checkout made while a script runs, or after a killed build, therefore no longer passes for made. The guess that a file is made if it is newer than the build file is gone.

## What remains

- **A file that a script or the generator writes among the sources, where no rule above tells it from the user's work,** if no record has that script's run. That is a file that no `.gitignore` names, and that is in a tarball, or overwrites a tracked file, or whose name the last commit lacks. It includes the `config.h` of a tarball that is configured in its source folder.
- **What another project has installed,** or has built inside its own tarball. It looks like any SDK.
- **A secret that is made of the project's own words, or of up to five small numbers,** such as a PIN of four digits. `7406` is GLib's version.
- Other version control than Git counts as a tarball. So does a checkout that Git refuses to read, or one on a machine without Git.

## A variable whose name is computed

A step that `--remote` names has only some variables on the farm. It falls back if it has read the name of another, or if one of the project's scripts has a way to reach variables without naming them.
That leaves compiled programs, and the system's modules, that build a name or walk the whole table. No rule closes that:

| Option | Verdict |
|---|---|
| See the read | The kernel copies all variables to the stack at `exec`, and reading them takes no call. |
| Run here whatever imports `getenv` or `environ` | That is every program, through libc. `--remote` would do nothing. |
| Run it twice on the farm, with the variables unset and with stand-ins | A comparison with one real value gives the same result both times. |
| Run it once here too, and compare | That says nothing of its next input. |
| Send all variables, or unset them here too | The first leaks tokens, and the second differs from Ninja. |

It never happens by default, since the step must be named.
