# Native tools

`crates/native` runs one Linux command over stored trees. [native-commands.md](native-commands.md) says how nodes use it.

## The problem

Compilers take 2.4 to 3.1 times their native time as WebAssembly ([native-speed.md](native-speed.md)), and a studio's own cannot be built as that at all.
A native command must still be observed exactly, bounded, and killable at any moment.

An earlier trial compared ways to observe. seccomp and ptrace see only strings, and miss the interpreters that the kernel opens. fanotify saw 227 of a compile's 639 names.
A FUSE mount for each command copied 107 MB of clang into a new page cache each time (1.18x). One mount with a *view* for each command took 1.02 to 1.05x, and is what is built.
A view's folders are its own, so each first lookup arrives. Its files are shared, so their pages are cached once, and finding a file counts as reading it.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who watches the lease? | One helper process, outside every cgroup, which never touches a view. It uses `cgroup.kill`. | Process 1, as in the trial. It must mount, start the program and read its memory, and each of those can wait for ever on a paused owner. |
| Whose is a shared file's read? | The command whose thread asked, by `/proc/TID/cgroup`. When that fails, the kernel has other waiters ask for themselves. | Any command that has found the file. A cancel would then either wait for another's slow read, or fail it. |
| How do pages outlive a command? | The last 512 views that read anything keep their names. The next command's process 1 drops the others'. With none kept, the test of a second read fails. | A second name for each file: one more lookup each. Invalidating from the owner: killed at the wrong moment, it would wait for itself and never exit. |
| A limit that thrashes | The kernel's limit is 128 MiB above the command's, which is measured ten times a second. | The kernel's limit alone. At 96 MiB, g++ spun until its 8 s of processor time ran out, on a compile that needs 2.5 s. The cost is that a brief excess can pass unseen. |
| A full disk, or too many processes | Written files count as memory, and the tmpfs is never the first limit. A refused fork ends the command. | `ENOSPC` and `EAGAIN`, which a shell may ignore and exit 0, just as it does a child killed for memory. |
| Renaming an input folder | seccomp passes renames to process 1, which remakes the folder in the upper layer. | `redirect_dir=on`: Linux 7.3 refuses it in a user namespace. A writable FUSE: a shared inode cannot be opened for writing by one command. |
| `uname`, cores and memory | Process 1 answers, with fixed values and the command's limits. | Putting them in the platform: machines of two sizes would share no result. |
| When has it ended? | When its first process has, and both streams are closed, as under Ninja. | At the first exit: `a > >(b)` would be cut off by chance. |
| FUSE library | None: 200 lines for nine requests. | `fuser` 0.23 shows a file's node id as its inode number, which would then depend on what other commands had run. |
| Joining cgroups | `CLONE_INTO_CGROUP` for v2, and `0` written to `tasks` for v1. | `cgroup.procs`, which takes a lock for the whole machine. Not measured. |
| Times | `kiln_format::times`, with a table for each mount. | No table for the image: Python found its `.pyc` files stale, and took 4.8x. |
| Random names | `/tmp` is a folder with no tree, so nothing in it is recorded. | A tmpfs of its own: renames out of it would fail. Random names in a mount are still recorded, as misses, which is sound. |

## Speed

`cargo bench --workspace --bench native`, on 32 shared cores of an AMD EPYC under Linux 7.3, in the dev profile. Inputs came from memory and local files, not the store.
**The load was 40 to 130 throughout**, and a command's own cgroup gets it a larger share than a plain process, so wall times flatter the sandbox. Trust the processor times, which include the owner's
but not the helper's fork, process 1's exit or the kernel's threads. The milliseconds are the last run's medians of 31, and the ranges cover three runs with a table of times.

| | Plain: processor, wall | Sandboxed | Processor ratio | Target |
|---|---|---|---|---|
| `g++ -O2` of 0.5 s | 535, 653 ms | 557, 620 | 1.04 (0.94 to 1.13) | 1.10: met in two runs of three |
| Python's imports | 89, 112 | 121, 132 | 1.35 (1.29 to 1.61) | 1.5: met in two of three |
| `g++ -E`, of half the target's length | 53, 77 | 86, 106 | 1.64 (1.64 to 2.02) | 1.5: missed |
| `gcc` of a small file | 30, 49 | 44, 69 | 1.50 (1.35 to 1.61) | |
| `true` | 1.0, 3.5 | 7.9, 17.6 | | 10 ms: 9.0 ms of wall time at a load of 42, and 18 at 100 |

A new runner's first compile read 37 MB, and took 0.3 to 0.9 s more. One runner starts 290 to 720 empty commands a second.

**The roofline.** The cost is about 7 ms for each command, and 30 to 55 µs for each name that it looks for. `g++ -E` makes 490 lookups and 10 other requests; a warm one reads nothing.
An exact record needs one round trip for each name, which is two context switches, or about 5 µs on one core. That puts the floor at about 3 ms for those names, where we pay 15 to 27.
In the owner, 45% of the samples are in waking and switching, and no function of ours has over 3%. Of the fixed cost, the network namespace is 12%, making and removing four cgroups 10%, and mounting 6%.

| Tried, on `g++ -E` | Processor ratio | |
|---|---|---|
| Four threads waiting in `read` | 1.29 to 2.11 | Kept |
| One thread | 1.45 to 1.94 | No better, beyond the noise |
| `EPOLLEXCLUSIVE`, to wake the warmest thread | 1.55 to 1.64 | No better. See "Wake the first idle thread for a view's request". |
| Spinning for 100 µs after each answer | 2.03 to 2.47 | Worse, and no quicker |
| All on one core, by `taskset` | 1.44, 1.48 | The steadiest: waking another core is about a third of the cost |

So none of these gained anything. What is left to try, on a quiet machine: FUSE over io_uring, whose queues are per core (it is off by default in the kernel, and here);
answering a folder's likely names in one reply from the last record, which would record more than was seen; and making namespaces and cgroups ahead of need.

## Wrong guesses

The first version passed all of its tests with these in it. Each was found by reading it again, or under stress.

- **A way out.** `chdir` and `execve` were called in a copy of process 1. So a working folder of `/proc/self/fd/3` was the folder of all views, and `/proc/self/exe` was the host's own program.
  Closing descriptors would not have fixed the second. The program is now held by ptrace once loaded, and `/proc` is mounted only then.
- Remaking a folder changed its mode by name, where the command could have put a symlink to one of process 1's files. It uses descriptors now. No test wins that race.
- What kind a mount is was not recorded, so `[ -d /m ]` would have been reused for a blob.
- With the helper killed, a process 1 that was waiting for the store could not die, and its owner waited for it.
- A cancel before the fork killed an empty cgroup, and then took 1 s to return.
- Three tries were thought enough for a new cgroup to escape other runners' sweeps. One of 20 repeats lost all three. Now its mode tells sweeps to wait.

## Checked

The tests run in about 13 s. Seven guards were broken on purpose, and the test of each failed. By hand: numpy, `make -j` with LTO and OpenMP, AddressSanitizer, a static program, Perl,
and 1,600 commands with half of them cancelled at random, which left no descriptor or cgroup.

The test machines have their controllers in cgroup v1. So the tests were also run under QEMU, on Debian's Linux 6.12 with only v2, and a user who is not root. Each has passed there but two, which that
machine is too small and too slow for: 4 GiB, and the compiler near its limit. The test of a paused owner failed there once: a process stayed.
It took three processes with its mark for a start, so it could pause the owner during a passing fork's lookup, which is the fault under "Still open". That cause is inferred.
It now waits until all three spin, with the same limits.
In one run there, a cancel took over 2 s in `cancels_at_any_moment_never_disturb_other_commands`, which is unchanged. The cause was not found. Timed afterwards, 128 cancels took a median of 69 ms and at most 1.1 s,
while the first `cat` took 14 s: the tests' store blocks on its first reads, which a real `Source` must not. CI does not repeat these runs. Arm, systemd's `Delegate=`, AppArmor and kernels before 6.12 have not been tried.

## Checked independently

A second reader aimed tests from the code. No wrong reuse was found: records hold what was renamed, linked, removed, reached from another mount, or 70 folders deep.
Cancels did not disturb commands that shared a file by `mmap`, direct reads or copying up (1,152 commands, on a busy machine). These failed a test, and are fixed:

| Fault | Cause | Fix |
|---|---|---|
| `fallocate -l 100G f \|\| true` met a full disk, and was a success | tmpfs refuses at once what exceeds its size, which was twice the limit | A fixed size of 1 EiB, so memory is always met first. `df` no longer shows the limit either. |
| `ulimit -c 0` undid the guard against the host's handler of crashes | Only a limit of exactly 1 stops a piped handler, and anyone may lower a limit | The filter ignores changes to it. The test checks the limit, and runs no handler. |
| One command's `flock 0` made another's fail | Equal standard inputs were one inode, with no overlay above it | Each view has its own. |
| `mv a z` ended the command if a folder in `a` was read-only, and changed folders' times | Giving a folder another parent needs the right to write it | Process 1 unlocks it, moves it, and restores its mode and times. |
| `/` had the time of the run | An overlay's root is its upper folder | That is given the mount's time. |

**Real tools**, from a [captured image](images.md), against the same script run plainly: `make -j8` with LTO, a precompiled header and `gcc-ar`; CMake 4.5 with Ninja; `cp -a`; `tar`; `git`; Python with `venv`; bash and Perl.
The programs, the archives and the commit had the same hashes. `javac` and gdb work too. Three things differed, since `/proc` then had only processes and inputs have no attributes:
CMake prints "Problem opening /proc/cpuinfo", Node's `os.cpus()` is empty, and `tar --xattrs` warns of each input.

**`EINTR` was not fixed.** The kernel's wait is interruptible until process 1 takes the call, and process 1 never learns of a call that was interrupted. Forcing `SA_RESTART` on handlers would
stop them from interrupting `read`. It is narrower than feared: with `SA_RESTART`, 5,000 signals a second disturbed none of 1,000 renames, and `make -j16` ran 1,500 recipes of `mv`, `nproc` and `uname`.
Go was not run. Python's handlers do lack the flag.

**The two changed tests are as strict.** Waiting for all three processes to spin changes no limit, and makes sure that the unanswered request exists; the case that it no longer meets by chance has its own test.
The compiler peaks at 162 MiB. With the kernel's extra room taken away, it had not ended after 60 s in three runs at 80 MiB, and ran out of processor time or had not ended in three at 96. So either limit finds the thrashing.
The paused owner's test failed when its launcher exited, since the kernel hangs up an orphaned group that has a stopped member. The owner now has a group of its own.

At f1f9ceeb, 27 scripts that rename input folders were compared with local runs. They had nested and locked folders, hard links, open files, standard input and other processes. 23 matched, and the rest show three faults:

- A run that has lost a folder goes on to its end. So `cd d; mv ../d ../z; until [ -e f ]; do sleep 1; done` reaches its time limit, and is never run again. Ending such a run soon after the loss would cure that.
- Under `set -e`, each run finds only one more lost folder. A script with 80 of them passed a limit of 15 s on a busy machine.
- A renamed input folder that was not in use gets another inode number.

## Still open

- By reading, and not tried: `/dev/null` and the other devices are the host's inodes, so a lock on one is shared with other commands and the host. `getcpu` gives the host's number of a core.
  The limits on processes and pending signals are inherited from the owner.
- **Linux 6.6 is the oldest**, for attributes on tmpfs. Debian 12's own 6.1 is refused with that reason.
- A command that renames an input folder in which it works [must run again](bugs/renamed-working-folder-is-empty.md). A signal whose handler lacks `SA_RESTART` can fail `rename`, `uname`, `sysinfo` or `sched_getaffinity` with `EINTR`.
  Both have tests in `tests/native/open.rs`. ptrace would not have the second fault, but would break LeakSanitizer and debuggers.
- Not observed: the clock, randomness, scheduling, device numbers, and new files' times, inode numbers and order. The limit on memory is seen, and gcc sizes its heap by it.
- Trees have no hard links or holes, so inputs have none. `Changes` reports both.
- A mount's path may not lead through a symlink of another mount than the image. There are no IP sockets, even for loopback, and no inotify, terminals or 32-bit programs.
- While its owner is paused, a killed process whose request that owner has taken stays in the kernel, with its memory. It never runs again. That has a test there too.
  The watchdog could abort the connection, but not without privilege on every supported kernel; `FUSE_NOTIFY_RESEND` might do, and was not tried.
- Commands are the owner's user outside, without capabilities. A flaw in the kernel would give them the node's key. They share that user's count of pending signals.
- Pages are shared between users' commands by handle, so one can time whether another has read a file.
