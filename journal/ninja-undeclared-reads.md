# What a local step makes from a private file

## The problem

A script that opens `deploy.key` by itself and writes `key.h` shows in no build file, command or depfile, so `key.h` was uploaded.
Generated headers must still reach the farm with no configuration, local steps must run just as under Ninja, and a small build must pay nothing.

## The options

| Option | Verdict |
|---|---|
| Send nothing that a local step made | Exact, but nearly every compile of a real project includes a generated header. |
| Send it only if the project names it as public | Exact, but most compiles stay here until a team writes that line. It remains as `--upload`. |
| Send it if the project has no private file | Everybody has a key somewhere in the home folder. |
| Promise only what the build file declares | That defines the leak away. |
| Search outputs for the private files' bytes | Misses `xxd -i`, base64 and every signature. |
| Trace steps with seccomp or `ptrace`, or confine them with Landlock | Each needs `no_new_privs` or the like, which breaks `sudo`. A refused read changes what a script does. None says anything of what Ninja has built. |
| Run the step again here, in a sandbox | Needs user namespaces, which a container in CI seldom has. |
| inotify on the private files | Built, and deleted in df5e178e. See below. |
| **Have the farm make the file again** | Chosen. |

## The watch, which lost

inotify does not say who opened a file, so every step that was running was taken to have read it. [An independent test](ninja-tested.md) found seven ways round that within minutes: a scratch file, a hard link, a touched header, a key that the build made, and more.
Four patches closed six, and four more cases were then listed as known. It tried to learn what an untraced program had read, so each fix added a case. With the tracing through the graph, it had 840 lines.

## The rule

**No file that a step made here is uploaded. The farm has it only if it makes the same bytes.** A replay runs in the sandbox, on files that were sent, so nothing private can have gone into its output.
It does not matter where the key is, how the script reached it, which tool ran the script, or whether any record has survived. The farm's bytes are downloaded and compared here, so not even a hash leaves.

A replay needs none of the checks of a real result. It may be reused, and may have seen anything, since only equal bytes count. If they differ, it goes again for as long as it can be given something that it lacked.

| Project, cold, on one node | Steps | On the farm, before | Now | Fell back | Files that differ from Ninja's |
|---|---|---|---|---|---|
| GLib 2.74 | 1,321 | 1,285 | 1,278 | 9, for resource bundles that read undeclared data | 0 |
| OpenTTD 13 | 767 | 404, by the default strategy | 416 | 4 | 0 |
| LLVM 15's `llvm-as` | 810 | 767 | 767 | 0 | 0 |

GLib and OpenTTD were built with `--strategy remote`. Two of OpenTTD's four were `rev.cpp` and the link, and two came from the deadline that is described below. The machine was too busy for times to mean anything.

## What had to be added

| Case | Answer |
|---|---|
| A link of objects that were compiled here | It runs here, which is quicker than to compile them again. Under `--image` and `--strategy remote` they are replayed. |
| GCC's precompiled header differs in every run | The farm's replaces this machine's, if it passes the rule for any result. |
| A step that `--remote` names looks at its old output | It sees zeros of the same length, and its result counts only if the sandbox says that it did not read them. Without this, a step that had once run here stayed here, and the share of the differential test's steps on the farm fell to 21%. The length does leave the machine. |
| `--image` lacks the script's interpreter | The replay goes again with this machine's tools. |
| The replay lengthens the critical path | In LLVM, compiles waited for the link of `llvm-tblgen` and then for its runs, both for the second time. Once the farm is in use, such a step's replay starts with the step. |

**A wrong guess:** a replay first had a deadline by the client's clock. On a full farm, replays that were asked for late waited behind 400 compiles and missed it. The limit is now the task's own.

## Undeclared outputs

Only its times tell an undeclared output from a source. Kiln records when its scripts run, before they start, and Ninja's log gives the times of Ninja's. A file that was born, written or changed in such a span counts as made.
A mistake in that direction only keeps a source here, as when one is saved while a script runs, until it is saved again.

**A bug that shipped for a quarter of an hour:** the spans were ended when the build was dropped, and the command line never drops it. Sources that were saved after a build then passed for made files.

## What the rule does not cover

[A later rule](ninja-sources.md) has closed most of this.
It is about the steps of a build. What any other program puts in a source is a source, as a password in `config.h` is.

- That includes the generator. To send `config.h` with no configuration is to trust what CMake wrote.
- It includes an undeclared file of a script that Ninja itself ran, if Ninja's log no longer has that run or never did, as after a failure. In a separate build folder of CMake's or Meson's that file is still withheld, until the build file is written again. Among the sources, nothing can tell it from the user's work.
- A replay sends the step's command, its declared inputs and the modules that it loads, unless they are private. Before, only its output went.

## Variables

A named step used to get a stand-in for each variable that was not sent, and fell back if that value showed. A program that only compared it went wrong unseen.

| Option | Verdict |
|---|---|
| Send all variables | Leaks tokens. |
| Run here whenever any is withheld | Exact, but every real shell has some, so `--remote` would do nothing. |
| Interpose `getenv` | Shells, interpreters and static programs read the whole table. |
| Give the step only the listed variables here too | Where it ran would not matter, but a script that spells out a name would then differ from Ninja, which it does not today. |
| **No stand-ins: the listed variables have their real values, and all others are unset** | Chosen. To name a step declares that it needs no other. One that spells out another name still falls back. |

So a named program that computes a variable's name finds it unset on the farm, by a rule that the manual states, and not by Ninja's.
Its files used to belong to user 1000 while `getuid` gave the user's id. A user namespace of its own now maps both. The system's files have that owner too, and a step that reads a project's file of another owner falls back.
