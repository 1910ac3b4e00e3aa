# Outputs change through a switch

[Stand-ins](stand-ins.md) kept SIGKILL from tearing `kiln run`'s outputs, by trading the output folder for a copy made of hard links. That had three faults.

- Another program's save could be lost. A loop that saved by a rename during 20 runs had 7 errors and 13 stale reads in 5,554 saves.
- A kill left any shell that was in the folder in a hidden one, which the next run deleted.
- Each file in the folder was linked, which spoilt its stamp, so it was read again too.

Two rounds of fixes had narrowed the first two, so the design had to change.

## What cannot be had

One system call changes at most two entries of folders. To change what more paths than that read as, it must change an entry that all of them lead through.
That is either a folder above them or a symlink. If it is a folder, another folder takes its place: a save that makes its draft before the exchange and renames it after must fail, a kill leaves
a shell in the wrong one, and the new folder needs an entry for all that stays. So no design has plain files at every instant *and* leaves the folders in place.

| Option | Why not, or why |
|---|---|
| Keep stand-ins, and repeat every change in both folders, by inotify or by comparing | A rename between the exchange and the repeat still fails. |
| Keep stand-ins inside each output, and join the outputs by symlinks | Saves beside the outputs are safe. But it is two mechanisms, and the shell and the cost remain. |
| Have a second process finish after a kill | It does nothing for a power loss or a killed cgroup, and whoever looks next races with it. |
| Make outputs symlinks for good, as Nix and Bazel do | Every `cp -a`, `tar` and `docker build` of them would change. |
| **Make only the changing paths symlinks, only while they change, and lead them through one more** | Nothing else is touched. After a crash some outputs may be symlinks until the next run. |

Only the last was built (`files/write/switch/`). Each changing path is exchanged for a symlink that leads through `.kiln-get-switch` to its old version, or to nothing if it is new. One exchange turns the switch.
Each symlink is then exchanged for what it shows. That last step, `settle`, is also the undoing after a failure and the recovery after a crash, so there is no rarely run code for those.
The renewal of stamps has gone, and with it the edit that a renewed stamp could hide.

A folder that comes or goes is switched file by file, because `find` and Python's `rglob` enter no symlink. A whole new output, and a path that turns from a file into a folder or back, is one symlink.

## What it costs

Seconds of the client's system time for 20,000 outputs of 3 kB in 100 folders, on ext4, on a machine at a load of 30 to 40. The stand-ins are a release build, and the switch a development build.

| | Stand-ins | Switch |
|---|---|---|
| Two change, four runs in a row | 0.83, 2.49, 2.92, 2.23 | 0.15, 0.15, 0.14, 0.15 |
| None changes | 0.13 | 0.16 |
| All change, once | 19.6 (11.6 s passed) | 18.8 (15.3 s passed) |
| Saves that failed or read stale | 20 of 5,554 | 0 of 7,293 |

A changed file takes about a dozen calls that change a folder, where it took five.

**What is worse.** After a kill in the middle, stand-ins left plain files. Now `tar`, `rsync -a` and `find -type f` see symlinks, some of them dangling, until the next run, and `kiln put` refuses the folder.
That is [the stated assumption](../docs/guarantees.md#what-all-of-them-assume). A container that has only one output mounted cannot follow the symlinks while they are there.
A mount inside an output that changes now makes all the changes go one by one, where it did that only to its own output.

**What is better besides.** It is atomic in an output folder that is a mount point, has a read-only parent or holds other folders, and for a file that becomes a folder.

## Tests

- `another_programs_saves_neither_fail_nor_are_lost_while_the_outputs_change` is the loop above.
- `a_run_that_is_killed_at_any_step_leaves_the_old_outputs_or_the_new_in_the_same_folders` kills a real client before each of its renames, links, symlinks and removals in turn.
  It replaces `no_outputs_are_written_to_a_folder_that_is_out_of_sight`: it checks that no folder ever goes out of sight.
- A power loss has not been tried. The order of the syncs is by reasoning.

## Checked independently

A real client was killed before each of its 114 changes in turn, with a user's own files beside the outputs, and a private file, symlinks and a hard link to the user's files among them.
The folder always read as old or new, the next run made it right, and no file of the user's changed. The same held when the release with stand-ins was killed at each of its 59 steps, and this one ran next.

The deleted tests of stand-ins covered others' removals and new folders too, where the new one covers saves. No code touches such paths any more. Nothing now refuses
`-o .` in a hidden folder in which that release left a shell, or removes a hidden folder that it left *beside* the output folder.
