# Files that a command leaves in its scratch folders

**The problem.** A result has a command's removals, and not what it left in `/tmp` or `/dev/shm`. So `mv art $TMPDIR` deleted the user's file. Two expected-failure tests showed it, for `kiln ninja` and for `kiln exec -o`.

| Design | What became of it |
|---|---|
| Search the command and its scripts for `TMPDIR` and `mktemp` | This was `may_have_parked`. It missed computed paths, and `exec` had nothing like it. Deleted. |
| Compare the scratch files' hashes with those of the displaced files | Not built. A packed or compressed copy has another hash. |
| Return the scratch folders in the result | Not built. It stores all litter, puts random names in results, and ends a promise. |
| Report one bit, that data was left, and then let no file of the user's be displaced | Not built. A tool that leaves a log in `/tmp` could never overwrite its own old output under `exec -o .`. |
| Report that data was left, and which inputs were read | Chosen. |

A file that was overwritten unread cannot have been copied by the command. A removed file always counts. The first version forgot that `cat >/tmp/a; echo >a` gets the bytes of `a` on standard input, so a program that was given input now counts as having read everything.

The native sandbox notes reads only when it is asked to, since such files' pages are not shared. `kiln ninja` asks for every step that gets real times. `exec` runs a known program once more with that setting, and only if it
left data and writes in place. Asking always would have given `-o .` another key than `-o out`. Without the setting, every file that was found counts as read.

The result says that the scratch folders were empty, and not that they were used. So the silence of a node of format 10 is not taken for a clean result: what it removes is saved first, and its replacements are made, as under that release.

**Costs.** At first (52f4fc50) `exec -o .` refused every such result, and so also `t=$(mktemp); sort f >$t; cp $t f`. It now saves the old file and succeeds, with a line of its own on standard error even in a pipe.
It still refuses if a file was read and removed, and its bytes are nowhere else in the result. Such a step runs on the client in either case. `SANDBOX_VERSION` was raised.
