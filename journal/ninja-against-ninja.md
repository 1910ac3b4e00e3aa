# Testing `kiln ninja` against Ninja

The rewrite promises the commands that Ninja would run, so Ninja is the oracle. It was tested independently, in the four ways below.

## Random projects

`tests/cluster/ninja/differential/` builds each project in two folders. After every build it compares the exit codes, the steps that ran, the files whose times changed, all bytes and modes, and what `ninja -n` would do next.
An interruption cannot be repeated exactly, so both tools go on from a copy of what the interrupted Kiln left, and the result must also equal a clean build's.

The test was first run with Ninja on both sides, until 160 seeds passed. That showed these faults, none of them Kiln's:

| What happened | What the test does now |
|---|---|
| Ninja leaves steps unnamed while a console step has the terminal. | Each step prints its own name. |
| Ninja 1.13.2 ran a step twice and aborted. My first guess, validations beside dyndep files, was wrong: it takes a pool. | A project has pools or dyndep files, never both. So that pair is not compared. |
| Later, in one seed, Ninja died by a signal where a fresh dyndep file waited for a stale step. | Dyndep files depend only on sources. |

It needs Ninja 1.13, which `cargo xtask` installs. The odd build files of the old tests are now a table in `cases.rs`, and each runs by default and with every step tried on the farm.

## What was found in Kiln

| Fault | Shown by |
|---|---|
| A step that fell back started late, and deleted a folder that the user had moved in meanwhile. So falling back is not always safe. | `folder-moved-in-during-a-build-is-destroyed` and `file-deleted-during-a-build-comes-back`, with `--remote '*'` |
| Two inputs that were hard links were two files on the farm. | `cases.rs` |
| Under `--image`, a correct compile failed if it had a copied `#pragma once` header, or used `.incbin`. | `generators.rs`, and seeded days of work on CMake and Meson projects |
| Ninja 1.11 had work for ever after a step whose depfile named its own by-product. | The toolchain case `linker-depfile` |

All were fixed, but the last came back once such a step's result could come from the farm. One alarm was false: after a header was shadowed, Kiln's object differed from both Ninja's and a clean build's. Meson had put ccache in the commands, and ccache was the stale one.

## The toolchain cases

`testing/toolchain_cases.py` began with 56 small projects. With a capture of the machine it took ten minutes at a load of 180. Builds now send only the tools that they need, and CI runs the 20 cases that need only GCC. Every comparison of files, exit codes and output stayed. These expectations changed:

- Kiln is given `--strategy remote`. An edit that Ninja cannot see now has the log removed for both tools.
- In 25 more cases a step may run here. It reads a file that is not on the allow-list, writes one that is no usual side file, asks for the date, or does more than compile.
- Four of those no longer expect a new build folder to reuse everything: both `precompiled-header-reused` cases, `cross-sysroot-with-links-and-scripts` and `ccache-under-the-compilers-name`. That is a loss of speed, and is still open.

Three more were added, for nasm and for a bare `gcc` that leads to ccache. These steps fell back at first, though none left a wrong file:

| Case | Cause | Fix |
|---|---|---|
| `depfile-that-gcc-appends-to` | A compile that appends to one file was taken to append to all, so its old object had to be sent. | An object is always replaced. |
| `split-dwarf-and-dwp`, `incremental-link` | gold lists `/usr/lib`, which is too large to send. | A name that it was not shown counts only if it could have stood for a file that it read. Counting every folder too, for clang's sake, failed on `/usr/lib/environment.d`. |
| `nasm-source` | nasm asks for the date as it starts. | That counts only if a source has one of its macros for the date, or the object is not ELF. |

## Scripts of earlier bugs

The 45 scripts about builds ran as they are, and 43 of them again with `--strategy remote --remote '*'`. So did 31 about `kiln exec -o`, as they are. All about builds and `exec` hold, but for these:

| Script | Fate | Why |
|---|---|---|
| `change-by-another-target-is-never-noticed`, `k13-sdk-swapped-during-a-build-leaves-a-stale-output` | Retired | The input is undeclared, so Ninja is stale too. The second holds if the timing allows. |
| `k12-steps-with-patterns-run-in-the-wrong-order` | Retired | The build file lacks the edge. |
| `project-in-tmp-reruns-reusable-steps` | Adapted, as the test `a_step_of_a_project_in_tmp_is_reused_whether_or_not_it_follows_another` | Its steps are `cat`, so they need `--remote`. A named step sees its old output, so the run after the edit was not the same as the one after `-t clean`. With that output removed first, both steps are reused. |
| `file-deleted-during-a-build-comes-back`, `failed-steps-log-is-gone-after-a-day` | Given `--strategy remote --remote '*'` | They wait for a job, and otherwise there is none. |
| `k17-exec-output-keeps-removed-and-renamed-files` | Holds in its weaker form | It accepts a list of the removals. |

These were deleted from `testing/known-bugs/`, after a last run in which none showed a lost file:

| Scripts | Why |
|---|---|
| The ten `recheck-*` | They need a rebuild that Ninja would not do. |
| `leftover-scratch-file-sends-a-generator-home` | It expects a script on the farm by default. |

## Three real projects

Debian 12's sources, configured as in `bench/real_projects.sh`, were built cold by Ninja and then on a new local cluster of one node.

| Project | Steps | On the farm | Fell back | Files that differ from Ninja's |
|---|---|---|---|---|
| GLib 2.74 | 1,321 | 1,285 | 0 | 0 of 1,330 |
| OpenTTD 13 | 767 | 404 | 3, not traced | 0 of 1,578 |
| LLVM 15's `llvm-as`, unoptimised | 810 | 767 | 0 | 0 of 831 |

The machine's load was from 100 to 600 and Kiln was unoptimised, so the times say nothing, and they have not been compared with a5f5ea1a's.
In an earlier try at a load of 1,200, a store did not answer an upload. The build gave up on the farm, ran its last 705 steps here, and left the same files.
