# One writer, which replaces only what a command found

## The problem

Nine scripts of independent testing each lost or overwrote a user's file through `kiln ninja` or `kiln exec -o`, most with exit code 0.
There were two writers. Both applied a result to the disk as it then was. The build's guessed from status change times whether a file was the user's, and `exec`'s did not ask.
Times say nothing of a file that was deleted, withheld, or moved with its folder.

## The design

`files/write/apply.rs` takes one change for each path: what the command found, and what it left. What it found comes from the trees that were sent.
`ninja`, `exec`, `get` and `run` all use it, though `run` still prefers [its switch](output-switch.md), which readers see as one step.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a file known to be unchanged? | By its hash, against the sent tree. | Metadata noted in the scan needs no lookups in the store, but misses two saves in one tick of the clock. |
| When is it checked? | Before the first move, before its own, and again once it has been swapped into the staging folder. A lease then shows whether a program still has it open. | A check followed by a plain rename loses a save between the two. |
| What does the next command do after a kill? | It undoes the moves, from a journal. | Finishing them removes the originals although the user may have deleted the half-made copies. Undoing has the mirror of that risk, so new files are kept if an original has gone. |
| What follows a mismatch? | The step fails, and names the file. | Running it again would let `rm -rf site` delete what the user has just put there. |
| What if a result touches a withheld file? | The step runs on this machine. `exec` fails. | Sparing the file leaves a state that no local run does. |

The options in the last column were rejected by reasoning, and were not built.

## Hiding old outputs

A step's old output is hidden so that its result is a clean build's. But a hidden file is replaced unseen.

- *Hide what is as Kiln left it* is not enough. Once a step has merged the user's translations, the file is as Kiln left it, and the next build would wipe it.
- *Hide it unless its step read it* was the first version. It rested on a wrong guess: the sandbox reports a file that was only looked up as it does one that was read.
- *Hide only what a step made out of nothing* is safe, but failed five of the existing tests. After plain Ninja, links ran where they had been reused, and an output that derived from a secret kept its step on this machine for good.

So an output is also hidden if a known compiler or plain tool begins by emptying or removing it. A step that does not write a hidden output runs again, and sees it.
Counting that as a removal would be wrong for `[ -f out ] || ...`, and for a compile that fails.

## What the property test found

`ninja/keeping.rs` kills Kiln, fails a call or saves a file at each rename, link, removal and sync. It found one fault in the first version.
A call that failed while a result was being undone sent the old file to a `kiln-kept` folder, and left the sources half changed. Now the journal stays, and the next command finishes the undoing.

## Costs

None of these was timed.

- A replaced file is hashed twice, unless it is Kiln's own and has a stamp. Each file that steps read is looked up once in the sent trees.
- A step that replaces or removes anything but its own old outputs syncs its files and its journal.
- A step that fails without writing an old output that it looked for runs twice.
- `exec` fails where it used to overwrite: if two commands change one file at once, or if the file is write-protected or open for writing.
