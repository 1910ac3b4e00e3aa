# One rule for replacing a user's file

## The problem

Independent testing found four ways to lose a file through a download, and the manual listed a fifth as intended. `kiln exec -o` sorted each path into a case, by its mounts, and the last case was "replace anything".
Three of the finds were paths that fell into the wrong case. The fourth was a symlink, which the guard of `kiln run` passed over.

## The rule

A file or symlink goes only if the program was given it at that very path, or Kiln itself wrote it there, or a copy has been saved.
The cases remain, but they now choose only between refusing and saving, so a mistake in them loses nothing. The guard of `kiln run` does the saving for all three commands. It looks before each move, and again at what the move displaced.

## The options

| Option | Outcome |
|---|---|
| Refuse to replace any file that was not mounted | The second run of nearly every example in the manual fails. |
| Save every file that is replaced | Each edit and compile adds a warning and a copy, in a folder that is never emptied. |
| Refuse every unseen file inside a mounted folder, as the tester proposed | `--dir .::/src -o out` fails on its second run if `out` is in `.kilnignore`. |
| Keep receipts in a mark in the output folder, as `kiln run` does | Litters the user's folders, and a mark lets `kiln run` delete there. |
| Keep a receipt in an extended attribute | Many file systems have none, and Kiln refuses to replace a file that has one. |
| Know Kiln's own files by inode, size and time | Spares a read, but an edit that keeps the time would be lost. |
| **Keep a hash of each path and its bytes in the user's state folder** | Chosen. A lost receipt costs a needless copy, or a refusal inside a mounted folder. |

What a program writes in place gets no receipt. A formatted source is still the user's, and a later `kiln get` over it must save it.

A file that the program could see under another path used to count as seen. But a program that appends to `/log` knows nothing of `/src/log`, so that file is now saved too.

## What it costs

- A download reads each file that it replaces, to hash it.
- The first download over files of an earlier release saves them, or refuses if a `.kilnignore` hides them in a mounted folder.
- Without a writable home folder, `kiln get` and `kiln exec -o` cannot replace a file that was not mounted in place, unless it is empty or the same.
