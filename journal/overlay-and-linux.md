# Making a command's files behave as Linux's do

An overlay without privilege differs from an ordinary file system in three ways. It parts a lower file's hard links when one is written,
it leaves a mapping on the old bytes, and it cannot rename a lower folder. Each had been patched or missed separately, and independent
testing got a wrong answer or a hang from all three.

## Options

| Option | Outcome |
|---|---|
| Serve mounts from a writable FUSE file system | Not built. Every write would go through the node, and the image would keep the faults. |
| Copy all inputs up first | Not built. It reads them all, so no result would survive any edit. |
| Run again whenever an input was edited | Not built. Every append to a log would double a command's time, and a file that was written and then removed leaves no sign of it. |
| Link a folder's entries into a new one, and exchange the two | The exchange is a rename of a lower folder too. |
| Stop the other processes during a rename | A parent sees its children stop, and one that works in the folder still loses it. |
| Sample `/proc/PID/maps` | It misses a short mapping. |
| One rule for all three | Chosen. |

The rule is that a run does not count if it changed a *fragile* input that had not been copied up: a linked file, a file that it mapped
for reading, or a folder that it renamed. It runs again with those in the upper layer, where the kernel does the right thing.

A spoiled run may never end, so it cannot simply be left to finish. To stop it at once would start a command once for each folder that it
renames. So it gets as long again as it had run, and at least a second. Each run then gets at least twice as far as the last.

## Mounts that overlap

Two mounts of one local folder are two copies. A bind mount, or a second descriptor for a WASI program, would make them one. But renames
between the two would then fail, `--dir .::/ --dir $PWD` would put the root inside itself, and outputs would no longer appear at the path
to which they were written. A table of hard links joins only the files that exist already. To refuse all overlaps would break compiles
that work today.

So both sandboxes list what the program looked at, and the client refuses a result only if the copies could have been told apart.
