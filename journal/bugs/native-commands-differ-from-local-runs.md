# Native commands gave other answers than they do locally

**Found** by running the same shell scripts locally and through `kiln exec --image`, and comparing their output and files.

| Script | Gave | Cause | Fix |
|---|---|---|---|
| `echo 2 >> a; rm a; cat b`, or with `mv`, where `a` and `b` are one file | The old bytes | Only a name that was still there counted as written, so the command did not run again with the file copied up. | A change at the name, or at any folder above it, counts. |
| `[ -p /dev/stdin ] && cat`, with piped input | Nothing | Withheld input was a pipe, and given input a file. So it asked for its input, and then ignored it. | Input that is not a file for the client is fed through a pipe. |
| `read a; cat /dev/stdin`, likewise | The first line twice | Opening a file again starts at its beginning. | The same |
| `[ -c /dev/stdin ]`, with `/dev/null` | False | It was an empty file. | It is the device. |
| Is any of twelve files newer than a stamp? | Always yes | That holds in the derived order and in its reverse. | [Real times](../file-times.md#programs-like-make), with no such probe |

**Tests.** `hard_links_stay_one_file_*` and `standard_input_is_waited_for_*` in `crates/cli/tests/cluster/native`. Both were seen to fail. The second used to expect that piped input is a file.

## Still open

- **A file as input is a pipe until it is read.** So `[ -s /dev/stdin ] && cat` prints nothing (`a_program_sees_that_its_input_is_a_file_*`). Storing such a file at once would mend it,
  but every command in a loop that reads a list would then depend on that list.
