# Which permissions a command sees and leaves

A tree stores only the executable bit, so that equal checkouts are equal trees. Independent testing showed the price: a key of mode
600 came back as 644 after `mv`, `cp` or `sed -i.bak`, archives recorded wrong modes, and a step overwrote a write-protected file.

## Options

Only the last was built. The others were ruled out by a case that each gets wrong.

| Option | Why not |
|---|---|
| Store modes in trees | Checkouts with different umasks would share no compile, and handles may not change. |
| Give an output the mode of the input that has the same bytes | `gzip` and `tar` change the bytes, and `test -w` is answered before there is any output. |
| Add the mode to each row of the table of times | `cp` and `mv` get no such table, so that checkouts share them. They are the commonest way to copy a key. |
| List the mode of every file in a result | The client would have to `chmod` each, which overrides a folder's default ACL. |
| A table of its own, with the umask and the exceptions to it | Chosen. It has one row in most projects, and a command depends only on the rows that it looked up. |

The table is mounted at a hidden name in the root, like that of hard links, so no message changed. A result states a mode if it differs
from what the umask gives, or from what the command was shown at that path. The client applies it exactly where the command saw the
file that it replaces. Elsewhere it never opens a file to those who could not read it.

## What the table cannot know

- **Modes that the job's own steps leave.** Carrying them through the driver would have needed a table for each view. The client instead
  compares what a step was shown with the disk, for the places that the job changed, and runs the step in the next job if they differ.
- **An old output that was hidden.** `gen >out` keeps its mode, and `install` does not, and both leave the same result in an empty folder.
  If the result would open up an unusual mode, the step runs again and sees its old output.
- **Root.** Root writes a write-protected file, and the sandbox's user cannot. `CAP_DAC_OVERRIDE` would imitate that, but commands are
  promised to have no capability. A step that fails after finding such a file runs on the client. `kiln exec` reports the failure.
