# Keeping secrets off the farm

**The problem.** Whole folders are sent before any step asks for them, and a secret was known only by its name. Independent testing found a key called `deploy_key` on a node's disk, and copies of `.env` that Ninja or a local step had made.

## Which files are secrets

Only the last two were built.

| Option | Verdict |
|---|---|
| Send only what steps ask for | A job for each level of `#include`, and a secret that a step does read is sent after all. |
| Withhold what Git ignores | So are generated headers, and the build folder. |
| Withhold all of mode 600 | Under a umask of 077 the whole build would run on the client. |
| **Withhold what is closed where its neighbours are open** | Chosen. Somebody meant that mode. |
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
The generator's files are needed by every compile, so they cannot be withheld on suspicion. They and Ninja's undeclared files are searched for the secrets' tokens (`shown/copies.rs`).
A token is 16 or more letters and digits. With `-` and `_` allowed, `x86_64-linux-gnu` in a `.env` would have withheld half of a build folder.

The list of derived files was in the build's cache. An extended attribute would travel with a file, but not every file system has them, and a file in the build folder is one that Ninja would not leave. So it is in the user's state folder.

## Still open

A secret that the generator encodes, or that plain Ninja encodes into an undeclared file, is sent (*tested*). So is a secret of mode 644 that is no key and has an ordinary name.
