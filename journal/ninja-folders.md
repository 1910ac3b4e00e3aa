# What steps see of the user's machine

`kiln ninja` must send all that a build needs, nothing private, and never let a step silently see less than it would here.

| Which folders | Why not, or why |
|---|---|
| The common folder above all inputs | For `~/src` and `~/build` that is the home folder. |
| Every path that a command names | `cat ~/.ssh/id_rsa` would be uploaded. |
| **Inputs' folders, searched folders, and what commands name inside the project** | A list of broad folders, whose files go one by one, bounds it. |

| A step missed something | Why not, or why |
|---|---|
| Warn | `cat x \|\| echo default` leaves a wrong file. |
| Always run it here | A compiler in `/opt` would quietly make the whole build local. |
| **Fail a failure with the path, and run a success here with a warning** | The result is right or absent, and the user learns the `--dir` either way. |

Steps that look for `.git`, or write elsewhere, go the same way back. The guest knows nothing of this: the client throws away that result and those that follow it, and plans again.

**False alarms** decided the details, since the sandbox reports only the first missing name of a path.

- Passing on `PATH` would make every shell miss `~/.cargo`. So steps get only its visible folders, after an empty one. A lookup there is exactly a search of `PATH`, which the client repeats here.
- Passing on `LD_LIBRARY_PATH` was the wrong guess. Cargo sets it for tests, and every step then ran here. It is now cut down in the same way, and only a library that a dropped folder has counts.
- A CMake from pip looks for its own `doc` folder at each `cmake -E`, so that is sent with its modules.

With those, 1,797 steps of LLVM and small CMake and Meson projects with Python, Git, ccache and precompiled headers gave no warning.

A step's old outputs are hidden from it. Otherwise `ar` and the linker look at them, and no result is shared between an old folder and an empty one.

## Checked independently

With a capture of a real machine, small CMake and Meson projects gave Ninja's bytes under gcc and clang, but for the precompiled headers. A CMake build in its source folder, and two with `--map-path`, also ran. These went wrong:

| What happened | Fix |
|---|---|
| A script that tested for a file in `/etc` or `/home` took its default, with no warning. | The project's scripts that a step read are searched for paths, as its command is. Counting every miss in `/etc` was not tried: one file that a compiler reads in passing would make a whole build local. |
| A header of mode 0600, or a tool of mode 0700, in `/usr/local` was silently absent. | A miss in `/usr` counts if its mode kept it out of the capture. Checked by hand only. |
| Ninja failed on a header that clang had precompiled under Kiln: "mtime changed". | Such a step gets `-fno-pch-timestamp`. |
| `.env.local`, `.envrc` and `id_rsa` beside a source were uploaded. | They are withheld. `*.pem` and `credentials.json` still go, since projects build such files into programs and tests. |

## Still open

- A path that a script [puts together](bugs/ninja-computed-path-missed-silently.md) is not reported if tools read that place in passing.
- A step that fails to write into an existing folder that was not sent looks like one that failed to read. It runs here only if its rule or output says `install`; otherwise the build names the `--dir`.
- Steps see only the executable bit of their inputs' modes.
