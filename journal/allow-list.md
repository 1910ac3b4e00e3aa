# Sending a build's files by an allow-list

## The problem

`kiln ninja` sent whole folders, less the secrets that it could guess. The guesses grew to about 2,900 lines: values
that look random, the same values in Base64 or hexadecimal, files that Git ignores, and a watch on every program that
read a private file. Each round of independent testing found another way past them. The last was one odd line in a
`.gitignore`, after which ignored files were uploaded. Most of what was sent was never read, either: QEMU offered 19,087
files, and its steps looked at 2,872.

## The options

| Option | Why not |
|---|---|
| More detectors | A detector fails open. Nobody can say beforehand what will be sent. |
| Fetch each file from the client on demand | A task could then not restart from its spec, and any step could ask for any file. |
| Scan each source's includes, as Siso does | It needs a preprocessor for each language, and is still a guess. |
| Only declared inputs and depfiles | A cold build has no depfiles, so every compile would fall back once. |
| **Those, and sources by their endings in the folders that commands name** | Chosen. |

The list may be as wrong as it likes, because [the rule of acceptance](accepting-results.md) throws away any result
whose step missed a file that exists. So the list is tuned for few fallbacks, and holds no promise but privacy. Privacy goes by a
file's name, its mode and `.kilnignore`, and spreads along the graph: through declared inputs, depfiles and the words of a
command. A step that looked for a private file on the farm is noted in the user's state folder, since nothing else would tell
the next build.

## One tree, at real paths

The files are grafted into the image, and steps get that one tree as their root. The other design was a mount for each
folder, as before. But a command's mounts are part of its key, so each folder that a depfile added would have changed the
key of every later step. With one tree, a compile's mounts are always `/` and `/tmp`.

The worry was that each batch would pay for committing a tree of 6.4 GB. It does not show: a job of one link or archive took
0.3 to 0.8 s from submission to end on a busy machine, and a cleaned GLib found its first 875 results in two jobs of 0.9 and 1.3 s.
`kiln pins` does list each batch at the whole tree's size.

The client keeps the tree in memory, with the stored object of each file and folder. A batch reads only new files, and rewrites
only the folders above them. An output that came from the farm is linked by its handle.

## What the first real builds showed

| Wrong guess | How it showed | Change |
|---|---|---|
| A miss in the system's folders is always a real difference. | 159 of GLib's links fell back: `ld` looks for `/usr/etc/ld.so.conf`, and a capture has no `/usr/etc`. Every archive of CMake's did too, for `/usr/share/doc`. | Those two are harmless, each under its own condition. |
| Generated headers have headers' endings. | OpenTTD includes some hundred `*.hpp.sq`. A compile stops at the first that it lacks, so two compiles used up five tries. | A missed output of a step that is followed brings its siblings of that ending. |
| A closed folder is private. | Meson's Python was below `/root`, of mode 700. All generated sources counted as made from a private file, and 781 of 1,226 steps fell back. | A home folder, `~/.local` and `~/.cache` are exempt. |
| Under `--image`, advice to use `--dir` is enough. | `.incbin "blob.txt"` failed a correct build, since no local run can supply a depfile there. | Under `--image`, a compile gets the project's files that it asks for by name. |

When many compiles miss one header, the first runs here and the others wait for its depfile, for up to a minute.
To send whatever a compile asks for would have been simpler, but the printed list would then have meant little.

## What it costs

A password in a source that is on the list is sent. So is what a script makes from a private file that it neither declares nor names.
A Python script that `--remote` names lists its own folder, and so needs `--dir`.

## Leaks that independent testing found

The first version judged only where a path ended, and only declared outputs. Fourteen cases got a private file's bytes on the list: a private
symlink to a public folder, a header that a step left beside its declared output, `-l` and `-isystem` in an ignored folder, and keys named by a
pattern, by `~`, with a space, or since deleted. Twelve are closed. An undeclared file in the build folder now belongs to the steps whose outputs are beside it,
unless it dates from the generator's run. The other two, `.incbin` and a script that reads a key unnamed, cannot be known of a step that only ran here.

The worst was not in the list at all. A capture took all of `/usr`, so a project in `/usr/src/app`, where containers often keep one, went up whole, with what its
`.kilnignore` named. Captures now leave out `/usr/src` and `/usr/local/src`. A project elsewhere under `/usr` does not use the farm without `--image`.
