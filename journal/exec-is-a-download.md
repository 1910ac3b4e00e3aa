# `kiln exec -o` is a download

## The problem

`kiln exec -o` tried to do to the user's folder all that the program had done to its copy: removals, renames, hard links and extended attributes.
A result holds only the files that the program left, so the client had to guess which old file each new one had been. It went by bytes, names and a list of renamed paths.

Seven entries in `bugs/` are fixes to those guesses, or faults that a fix caused. After them there were 548 lines of guessing in three files, and still two losses, one wrong result and two
families of needless refusals. Each fix had added a guess, so the design was the cause.

## The options

| Option | Outcome |
|---|---|
| Have both sandboxes report each file's identity through every link and rename, with tables of attributes in both directions | Not built. It could be exact, but needs a new table in two sandboxes, and a mistake in it still destroys a file. |
| Refuse any result that removes or moves a file | Safe, but a tool that tidies one old output could never be used in place. |
| Replace only the mounted files that a new flag names | Safe, but breaks every formatter that is run with `--dir .::/ -o .`, which the guard against later saves already makes safe. |
| **Add and replace, never remove, and refuse what a new file cannot stand in for** | Chosen. The worst outcome is a file too many, and the command names it. |

## The rules

1. Nothing is moved or removed. What the program removed from a mount that is in place is listed on standard error, even in a pipe. The exit code stays the program's.
2. A file with `user.*` attributes is never replaced.
3. A file with several names is replaced only if the result replaces all of them, so that they end up linked as the program left them. It may stay if nothing about it changes.
4. A result is refused if the program removed a file that has a name which it did not see. My first draft lacked this rule, since the file now stays. But `echo new >a; rm a` changes the other name
   when it runs here, and no result shows that write.
5. A native command fails if it leaves an extended attribute or an access control list. Making `setxattr` fail in the sandbox was the alternative, but programs that ignore that error would have lost the attribute in silence as before.
6. A WASI command fails if it asks for a time before 1970. Any stand-in is a wrong time, even one that keeps the order.

A program still sees no attributes on its inputs, as on a file system that has none. So its `cp -a` makes a copy without them, and the original keeps its own.

## What stayed, against the plan

The plan was to delete these too. Each prevents a harm that has nothing to do with applying moves.

| Kept | Without it |
|---|---|
| `cli/src/jobs/overlaps.rs` | With `--dir p::/p --dir p/gen::/gen`, a program reads old bytes after its own write. Refusing all overlaps would break `--dir .::/ --dir $PWD`. |
| `files/src/write/originals.rs` | Nothing knows which path is in place, so there is no guard against a later save. The renamed copy of a private file would be public. |
| `files/src/write/dates.rs` | `make` takes an output of the old text for fresh, if its source was saved while the program ran. |
| Saving a replaced file when the program left data in `/tmp` | `mv a /tmp/a; echo new >a` loses the only copy. |

## Lines of `.kilnignore` that match nothing

Git accepts `Art\raw` (it means `Artraw`) and `./secret.txt` (which matches no path), and Kiln followed Git. In Git the mistake shows in `git status` before anything leaves the machine. In Kiln the file was uploaded.
Excluding both readings would be a guess, so such a line is now an error that gives its number. So are the like slips: whole paths, quotes, white space at either end, and a comment after the pattern.
The few real names that look so can be written with brackets, as in `Track [#]1.wav`.

## Tests

`native/downloads.rs` replaces `native/tags.rs` and the five tests in `native/hard_links.rs` that told a move from a removal.
The scripts `exec-refuses-to-remove-a-linked-file` and `exec-refuses-a-moved-folder-with-attributes` expected removals, and are deleted.
