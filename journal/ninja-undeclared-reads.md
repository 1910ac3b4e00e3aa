# What a local step makes from a private file

## The problem

`kiln ninja` traced private files through the build file, the commands and the depfiles. A script that opened `deploy.key` by itself and wrote `key.h` showed in none of those, so `key.h` was uploaded.
Generated headers must still reach the farm, and local steps must run just as under Ninja.

## The options

| Option | Verdict |
|---|---|
| Send nothing that a local step made | Exact, but nearly every compile of a real project includes a generated header. |
| Send only outputs that end as sources do | `key.h` is one. |
| Search outputs for the private files' bytes | Misses `xxd -i`, base64 and every signature. |
| Trace steps with seccomp or `ptrace` | Says which step read which file, anywhere. But seccomp needs `no_new_privs`, which breaks `sudo`, and a server that a step leaves behind could open nothing once the build had ended. `ptrace` breaks debuggers and the leak checker. |
| Files' access times | Under `relatime` a second read in a day leaves no trace, and overlays and NFS keep none. |
| fanotify | Names the process, but only to root. |
| **inotify on the private files** | Chosen. It changes nothing for steps, and sees every way to open a file. |

## The rule

inotify does not say who opened a file. So every step that was running is taken to have read it, and its outputs are private, as is any undeclared file that was written meanwhile. Those outputs are then watched too.
Excusing an opening because one running step declares that file was rejected: a second step may read the same key without declaring it.

The record holds times, and not a mark on each step. An output that is made again is then clean without any code to clear it, and an undeclared file needs no known maker.

The watch misses what another tool built. So the record also says when Kiln was building, and an output from any other time stays here if the project has any private file. A killed build leaves no record, and so counts as another tool.
Real compiles are excused unless a source has `.incbin` or `.include`, since their depfiles say the rest. Otherwise no link could leave a folder that Ninja had built in.

## What it costs

- A bystander's outputs stay here until they are made again. Under `--image`, a compile that needs one fails, and says why.
- The project is walked once before the first local step, since a file's mode can make it private.

## What it does not cover

Private files are watched in the project, and keys by their names in the folders above it and in the home folder. A secret that a step takes from anywhere else, such as a variable or a server, is like a password in a source: Kiln cannot know of it.
The same holds for what the generator writes as it configures.

## Seven holes

[An independent test](ninja-tested.md) found seven ways round the watch within minutes. Four changes close the scripts of six:

| Change | Closes |
|---|---|
| A script is private if any step before it is, also by an order-only edge | The scratch file, and the key that the build makes |
| The watch also takes links and renames, and follows the symlinks in a folder of keys | The hard link, and the key among dotfiles |
| A step that has once opened a key is suspect whenever its output was not seen made | The touched header |
| Each build records which files were private, and vouches only against those | The file that was ignored later |

Watching every file that an exposed step had written was rejected on paper. Kiln itself reads depfiles and logs from that time, and each such reading would expose all running steps.

**The design is still a guess,** and the known issues list what gets past it. It tries to learn what an untraced program has read, and each fix adds a case. Two designs would hold by construction, and neither has been tried:

- Send a file that a script made only if the project names it as public. That is exact, but generated headers then keep most compiles here until a team writes that line.
- Promise only what the build file declares, as for staleness, and delete the watch. That is honest and short, but gives up what the watch does catch.
