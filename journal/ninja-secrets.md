# Keeping secrets off the farm

**The problem.** Whole folders are sent before any step asks for them, and a secret was known only by its name. Independent testing found a key called `deploy_key` on a node's disk, and copies of `.env` that Ninja or a local step had made.

## Which files are secrets

Only the last two were built.

| Option | Verdict |
|---|---|
| Send only what steps ask for | A job for each level of `#include`, and a secret that a step does read is sent after all. |
| Withhold what Git ignores | So are generated headers, and the build folder. |
| Withhold all of mode 600 | Under a umask of 077 the whole build would run on the client. |
| **Withhold what is closed where its neighbours are open** | Chosen. Somebody meant that mode, except for GN's `build.ninja`, which is a renamed temporary file. Taking that for a secret kept Ninja's outputs off the farm, so a build file never counts as one. |
| **Withhold small files that hold a private key** | Chosen. Source code is not searched: it is most of a project, and libraries have example keys in theirs. |

## What is made from them

Guessing from a command's words missed `cp *.key out`, and any tool that opens `.env` by itself.

| Option | Verdict |
|---|---|
| Withhold all that local steps write | One `git describe` header would bring its compiles and every link to the client. |
| Access times | Under `relatime` a second read leaves no mark. |
| `ptrace` or seccomp | They break `sudo`, debuggers and sanitizers in `install` and `test` steps. |
| **inotify on the secrets, while local steps run** | Chosen (`shown/derived.rs`). It does not say who read, which is why [it was once rejected](ninja-unsent.md#when-it-runs-again). Here that errs the safe way: the whole batch is withheld. So it is if no watch can be had. |

Nothing can watch what Ninja or the generator did earlier. Ninja's declared outputs are stale to Kiln anyway, so withholding them costs little.
The generator's files are needed by every compile, so they cannot be withheld on suspicion. They and Ninja's undeclared files are searched (`shown/copies.rs`).
At first that was only for tokens of 16 or more letters and digits. With `-` and `_` allowed, `x86_64-linux-gnu` in a `.env` would have withheld half of a build folder.

The list of derived files was in the build's cache. An extended attribute would travel with a file, but not every file system has them, and a file in the build folder is one that Ninja would not leave. So it is in the user's state folder.

## Passwords, and files that nobody reads

A [password of 14 characters](bugs/password-copied-from-env-is-uploaded.md) was no token. The options were weighed on example files and not measured. Those in bold were built.

| Option | Verdict |
|---|---|
| Count every value of a private file | `HOST=localhost` or `BOARD=STM32F407xx` in `config.h` brings every compile to the client. |
| Count every value that no source has | So does a setting that only `.env` has, and a generator may write among the sources. |
| **Count a value by its name, its place in a URL, or its look** | `shown/values.rs`. A weak password counts only where it stands alone, and not if it is a name in the project's paths. |
| A pattern for each way of quoting | There is no end to those. |
| **Compare only letters and digits** | `shown/traces.rs`. That covers quotes, escapes, UTF-16, wrapped lines and arrays at once. |
| Send no file until a step asks | A job for each level of `#include`, in every project. |
| **Do that only for what Git ignores, and for the build folder of a project with secrets, and not for source code** | `shown/asked.rs`. It needs no guess at an encoding. `CMakeCache.txt` and logs stay here. |

A script that stops at its first missing file takes a job for each. So three files of one folder and ending bring the rest, and after 16 jobs the step runs on the client.
The test's script, which lists two folders and reads 23 such files, took 8 jobs in its first build.

## Why the rest cannot be fixed

The generator runs before Kiln does, unwatched. Take two projects with the same `.env`. In one, a table that a step reads is random bytes. In the other it is the password, encrypted with a key in the generator.
For some key the two are the same bytes, so no rule sends one and withholds the other. Withholding both keeps every compile that includes `config.h` off the farm.
Likewise a committed `notes.txt` with a password in it is a step's data in some other project. Only the user knows, and `.kilnignore` is how they say so.
