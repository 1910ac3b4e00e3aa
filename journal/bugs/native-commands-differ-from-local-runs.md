# Native commands gave other answers than they do locally

**Found** by running the same shell scripts locally and through `kiln exec --image`, and comparing their output and files.

| Script | Gave | Cause | Fix |
|---|---|---|---|
| `echo 2 >> a; rm a; cat b`, or with `mv`, where `a` and `b` are one file | The old bytes | Only a name that was still there counted as written, so the command did not run again with the file copied up. | A change at the name, or at any folder above it, counts. |
| `[ -p /dev/stdin ] && cat`, with piped input | Nothing | Withheld input was a pipe, and given input a file. So it asked for its input, and then ignored it. | Input that is not a file for the client is fed through a pipe. |
| `read a; cat /dev/stdin`, likewise | The first line twice | Opening a file again starts at its beginning. | The same |
| `[ -c /dev/stdin ]`, with `/dev/null` | False | It was an empty file. | It is the device. |
| `[ -s /dev/stdin ] && cat`, with a file as input | Nothing | Withheld input was always a pipe. | [A withheld file is a file.](#a-file-as-input) |
| Is any of twelve files newer than a stamp? | Always yes | That holds in the derived order and in its reverse. | [Real times](../file-times.md#programs-like-make), with no such probe |

**Tests.** `hard_links_stay_one_file_*` and `standard_input_is_waited_for_*` in `crates/cli/tests/cluster/native`. Both were seen to fail. The second used to expect that piped input is a file.

## A file as input

| Option | Why not, or why |
|---|---|
| Store the file at once | Every command in a loop that reads a list would upload that list, and depend on it. |
| Withhold its bytes, but give its true size | The size would be in every such command's key, so one more line in the list would run them all again. |
| **Withhold a file of which nothing may be asked** | A command that leaves its input alone is reused whatever the file holds. One that only calls `fstat` runs twice, and depends on the file. |

Only the last was built. The view serves a file whose attributes the kernel may not keep, so each `stat`, read and page fault reaches the node, and ends the run.
Process 1 asks for the attributes too as it opens the file, so it then looks up a second name to say that it has finished. A seek never reaches the node, so process 1 checks the position at the end.

Since asking now fetches the input, fetching must not consume it, or a program that only asks would end its caller's `while read` loop. So the client reads the file without moving its position,
the command opens all of it at that position, and the client seeks to where the command stopped. The spec's input is still only the unread part, which is all that a node of format 9 understands.

The kernel answers three calls on a withheld file by itself: its position was zero, a seek to its start was lost, and `FIONREAD` said 1. So a file is now withheld only while the client is at its start,
and in such a run the filter passes `FIONREAD` to process 1. The commands of a `while read` loop therefore do depend on its list. Passing `lseek` on too would spare them that, but a signal could then fail any seek with `EINTR`.

**Tests.** `a_program_that_never_reads_its_input_*`, `a_program_sees_that_its_input_is_a_file_*` and `commands_share_the_position_*`. By hand, `mmap`, `fstat`, a seek to the end and one forwards each gave what they do locally, on a file that was partly read.

## Still open

- The file's time and mode are not the real ones.
