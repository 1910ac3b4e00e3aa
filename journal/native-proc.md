# What a command sees in /proc

## The problem

A command had the kernel's whole `/proc`, and process 1 mounted an empty or made-up file over each of about 55 names. Reading that code found three faults:

- The names were the host's, so `ls /proc` or `[ -e /proc/config.gz ]` depended on how its kernel was built. That was in no key.
- A name that appeared after the start, as when a module is loaded, had no cover. This was reasoned, and not tried.
- The limits on file size, address space, data and processor time were inherited from the node, and were in no key either.

## Options

| Option | |
|---|---|
| `subset=pid` alone | The kernel's own list of what is shown. But it has no `cpuinfo`, so CMake complains and Node finds no processors. |
| Mount six covers, and then remount with `subset=pid` | Tried. Linux 7.3 answers "subset=pid cannot be changed". |
| An overlay of made-up files and `subset=pid` | From memory, the kernel stacks nothing on procfs. |
| A tmpfs of symlinks into `subset=pid` | Nothing would add a symlink as each process starts. |
| **The view serves `/proc`, with `subset=pid` mounted inside it** | Chosen. `view/proc.rs` has the whole list. A process's name is a symlink, which is made as it is looked up or listed. |

`self` and `thread-self` are the kernel's own symlinks, mounted over the view's, so `readlink /proc/self` still gives a process's id. That is five mounts in all.
The kernel keeps a FUSE folder's listing until the folder's time changes, so each listing changes it by a nanosecond.

**It costs** a round trip to the node for each path through `/proc`. `realpath /proc/self` shows `.processes`, and `statfs` says that `/proc` is FUSE. `mountinfo` now shows the view's number, which counts the node's commands.

**A wrong guess.** Process 1 is not shown, so its own `/proc/self` led nowhere, and it could no longer rename a folder. Eight tests failed at once. It now goes straight to `.processes`.

## What a process's own folder still tells

No option hides part of that folder. It names no file or process of the host. It has the host's cores in `status`, the host's user id in `uid_map`, the size of the host's `/dev` in `mountinfo`,
and a few counters of the whole network stack in `net`. docs/native.md says that none of it is observed. Putting it in the key would keep unlike machines from sharing any result.

## Tried for the first time

- **The service file.** `tools/test_service` installs it as the manual says, under QEMU, with Debian 13's systemd and Linux 6.12, only cgroup v2, and the user `kiln`. As it comes, the node refuses to start and names `/dev/fuse`.
  With its four lines for native commands, they run, a command that is killed for memory does not stop the service, a paused or killed node's processes go in time, and stopping leaves no cgroup. Nothing needed a change.
- **Real archives.** An image that umoci built and skopeo wrote was refused in each of four forms. Where a file replaces a folder, umoci also whites out what was in the folder.
  Under a new symlink, such a whiteout would have removed the target's file without a word. Both are fixed. Docker's own engine does not run here.
