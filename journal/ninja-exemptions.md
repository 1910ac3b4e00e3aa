# The exemptions from accepting a result

A result is used only if its step saw what it would have seen on the client. Independent testing got a wrong output from each exemption to that rule. Each was then proved, narrowed or deleted.
That added 424 lines to `build`, `files` and `cli` and removed 123, with unit tests.

| Exemption | Tried or considered | Chosen | It costs |
|---|---|---|---|
| gold lists folders | To delete it keeps every gold link here, since `/usr/lib` cannot be sent whole. Empty files for the unsent names would be exact, but would send private names. | gold uses a listing only to look for `libx.*`, and then opens a name of that stem. So an entry matters only if the step met its stem, or if another program may have listed it. | A gold link with a wildcard runs here. |
| `/sys`, `/run`, `/etc/ssl` and others | To delete it alone would keep every `cp` here: the record says only that `/sys` was missing. | The folders' names are sent, so the record has the exact path. | A named step that loads OpenSSL runs here. |
| `--share` | To look for each of the sandbox's paths beside the checkout would end sharing for whoever has `~/bin`. | The placeholder is 15 folders deep, and as long as before. | Old shared results are not found. A deeper checkout is not shared. |
| `--map-path` | Its path is the user's, so it cannot be made deep. | Each whole path that the step read or missed is looked for beside the real checkout. | A few more `stat` calls for each path |
| ccache | To run it on the farm would need its files of settings. | `ccache -p` is asked, and only listed settings pass. | With `base_dir`, compiles stay here. |
| Old archives | | An `ar` adds to its archive unless the line is seen to remove that. | Nothing |
| Remembered stamps | | The upload index's proof | On an overlay or in memory, each build reads the project's files again. |
| Variables | To send all leaks tokens. To search programs for names misses a computed one. | A named step stays here until `--drop-env`. The searches remain behind that, so that the option is no worse than the old default. | Users of `--remote` add a line. |
| This machine's compiler under `--image` | A warning, as before | The step fails. | A link with `POST_BUILD` needs `--remote` or `--local`. |

## What is still taken on trust

- A compile may miss the paths in `READ_AT_START`, so `__has_include` of one of those is wrong. A named step may miss a `.pyc` and `/dev/tty`.
- Under `--map-path`, a path that leaves the checkout may find a file of the system's where the client has none.
- The record of files that the farm has made goes by plain stamps. A program that keeps an output mapped could change it unseen.
- A script that starts a compiler itself runs on the client under `--image`. The build's last line counts it as outside the image.

The farm's stored results need no purge: each says what its sandbox saw, and the client judges it anew every time. A wrong output in a build folder is up to date by Ninja's rules, so the upgrade asks for one clean build.
