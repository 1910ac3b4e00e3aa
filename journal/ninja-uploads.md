# One rule for what `kiln ninja` uploads

## The problem

[The last design](ninja-sources.md) inferred which files were sources: from the times at which scripts ran, Ninja's log, the words in a header, mentions in the last commit, and the shortest path.
Independent testing wrote 16 scripts that uploaded a secret, most of them through one of those guesses. Each earlier round of tests had found more too.

## The options

| Option | Verdict |
|---|---|
| Mend each guess | Each earlier fix had done so. |
| Send whatever a step needs, as distcc does | The least code, but it withdraws the promise. It is what `--upload '**'` gives. |
| **Send only what Git tracks, the farm can make, or the user names** | Chosen. Nothing is inferred, and the user is told what to commit. |
| Send a tracked file only while it has its committed bytes | It closes the leak below, but every edit would then keep its compiles on the client. |

The change deleted 1,562 lines of `build` and `cli` and added 924, with their unit tests. The deleted `spans`, `sources`, `configured` and `vocabulary` were 924 lines by themselves.

## What it costs

Each project was built from Debian's sources on one node with `--strategy remote`, once for each row, on a busy machine. So the table has counts and no times.

| Steps from the farm | GLib 2.74.6, no tests, 482 steps | OpenTTD 13.0, 767 steps |
|---|---|---|
| f5ca8c1d | 471 | 418 |
| A checkout as it is | 25 | 416 |
| With the lines that Kiln suggested | 471 (`--upload=**`) | 419 (three files) |
| With no Git, and `--upload=**` | 471 | 419 |

In every row GLib had Ninja's bytes. So had OpenTTD, but for the probes that CMake compiles as it configures, and for the version that it records without Git.
GLib was offered `**` because it has 12 such files and the limit was then 8. It is now 20, so that a project sees each name.

So a project with a `config.h` gets almost nothing from the farm until it commits a line, and its first build tries each compile there in vain. A project without Git sends nothing, and under `--image` fails.

## Decisions within the rule

- **`**` must not send what was made from a private file.** Taken literally, it would upload the object that an ignored header was compiled into, and `.kilnignore` would protect nothing. So the outputs of compiles, of `--local` steps and of steps that name a private file still need a replay, as does all that is made from them. A script that reads a key without naming it is beyond this.
- **The doubt spreads through files, not through the graph's edges.** The first rule followed declared inputs once, as the build began, and leaked in [seven ways](bugs/upload-all-sends-what-was-made-from-a-secret.md). To follow order-only edges too would withhold every generated header of a CMake target that links a library. To read depfiles would come too late for a first build, so any step with one is doubtful. Only a word that is a file passes the doubt on, since all scripts share words such as `cd`. The counts above are from before this change.
- **The closing message reads depfiles.** A compile on the farm stops at the first header that it lacks, so that alone would name only one file for each build. The message adds what the depfiles of the held steps name, once they have run here.
- **It never offers what a script's replay missed.** OpenTTD's version script looked at `~/.gitconfig`. The script's output is offered instead.
- **A line `build/` does not stop a build.** Nothing in that folder is uploaded, but what the farm made there is still used.
- **`--upload` gives a step a file that it asks for, except in the build folder.** The first try did so everywhere, and a test of GCC's modules changed: their cache, which may hold a private header, could be sent. Such files are remembered, or each new build folder would repeat a failed try.
- **Globs count from the build folder and from the top,** so a committed line works wherever the build folder is. As in Git, `config.h` matches at any depth, so Kiln suggests `/config.h`.

## What cannot be fixed

A script that writes a key into a tracked file leaves the same bytes, times and Git state as a user who saves that file. The record of times caught this when Kiln had run the script, and missed it under Ninja 1.11 and after a regeneration. With that record gone, **such a key is always sent, which is worse than before for scripts that Kiln runs.**
`.kilnignore`, `skip-worktree` or a Git filter keeps it here. `a_key_that_a_script_writes_into_a_tracked_file_stays_here` shows it.

`--upload '**'` has a like gap: it sends what a script made from a secret that the step does not name. To demand a replay of every script's output would close it for steps, but it is the rule without `**`, which the user has asked to be rid of: GLib got 25 steps from the farm under it, against 471.
To trace what scripts read on the client would miss those that Ninja ran, and the generator's own, whose `config.h` is what `**` is for. Its bytes do not show what was read. `what_a_script_makes_from_a_secret_that_it_does_not_name_stays_here_under_upload_all` is expected to fail.

## Scripts that had to be adapted

Many reproductions had no Git, so their steps now stay on the client and prove nothing. Copies were changed as follows, and each holds with its control.

| Change | Scripts |
|---|---|
| Git tracks the hand-written files | `archive-loses-*`, `ccache-settings-*`, `dir-option-*`, the three `image-build-*`, `known-generated-file-*`, `known-remote-step-*`, `share-silently-*`, `source-edited-*`, `upload-glob-*` |
| The same, and `--drop-env` | `remote-step-silently-*` |
| The same, and the list's note counts as naming the file | `list-files-omits-*` |
| `--upload '**'` | `valid-gitignore-*` |
| `KILN_NINJA_UPLOAD='*.c'` | `superbuild-*` |
