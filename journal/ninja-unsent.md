# Steps that lack what was not sent

**The problem.** An independent comparison with Ninja found that `mv d e`, `rm -rf d` and `cat t.*` [passed over private files](bugs/ninja-leaves-private-files-in-a-moved-folder.md).
There were three rules. A failed lookup sent a step to the client if it succeeded, and failed the build if it failed. A short listing gave a warning, or nothing if it lacked only a `.git`.

**The rule now.** A step whose view lacked something that exists here runs here (`build/src/job/back.rs`).

## Listings

Python lists its script's folder to find modules. Taken as it stands, the rule sends back every generator that is beside a `.git` or a `.env`. Only the last of these was built.

| Option | Verdict |
|---|---|
| Excuse Python, unless its scripts say `glob`, `listdir` and so on | A guess that errs towards wrong answers. |
| A `sitecustomize.py` that imports without listing | It changes `PYTHONPATH`, and so every step's key. It helps only Python. |
| A dangling symlink for each unsent name | `find -type f` and `cp -r` never follow it. |
| Run twice, with and without a made-up name | `t.*` matches no made-up name. |
| **A blank for each: an empty folder, or as many zeros as the file has bytes** | Chosen (`shown/blanks.rs`). |

The sandbox already says which listed files a step left unread. If it neither reads, enters nor changes a blank, it has seen what it would see here, so `ls`, `wc -c *` and `rmdir` are right on the cluster too.

The cost is that a name, a size and a time are sent. So blanks go only into folders of the project that a step has listed, and that step is sent again. Other builds' trees, and so their keys, are as before.
A Python generator took a second job in its first build anyway, for real times. A symlink, a pipe and a file of over 16 MiB get no blank.

## What the step then makes

`cat t.* >a` now leaves the key in `a`, which the next job would upload with the build folder. That is why [a failed step used not to run here](bugs/ninja-keys-uploaded.md).
So what such a step writes is withheld too, and by the one rule its readers run here (`shown/derived.rs`).

Nothing watches a local step, so the sent folders are walked before and after it. Going by `ctime` alone would miss the files of a moved folder.

Treating every miss so would put a whole build on the client for a pyenv `python3` that makes one header. So it takes a private or ignored name, or a user's own file in the home folder that is no program.

## When it runs again

It used to run in every build. Now it depends on what it read on the cluster, what it missed (a folder with all that is in it, up to 1,000 entries), and the files that its command and scripts name.
Files that it writes are left out, or two steps with one log would never settle. When it is stale it goes to the cluster first, to learn those anew.

**A wrong guess.** The first test had `set -e; cat .env; cat $top/ext/u`, and expected an edit to `u` to be noticed. But the step gives up on the cluster before it gets there.
A failed script now also depends on the scripts beside it, for its imports. `inotify` could see the rest, but does not say which of the steps that run together opened a file.

A job stops at its first failure, so an unsent compiler would cost a job for every few steps. After one such step, jobs run on, and the client stops them at a real failure.

## Checked

27 commands ran under both tools with the default image, in a project with a `.git`, a `.env`, a key and another build folder. 26 left the same files, and each second build ran nothing.
gcc, clang with lld, and a Python generator at the top of the project stayed on the cluster. The tests are in `crates/cli/tests/cluster/ninja/unsent.rs`.

Trying the manual's commands found one more. Under `--map-path`, CMake's header for precompiling has the real path, which seemed to be shown because it leads to what is sent. Such a step now runs here too.

## Checked independently

26 more builds ran under both tools, and the cluster's store was then searched for each secret. No blank gave a wrong output or lost a file, under `tar`, `cp -al`, `chmod -R`, `>>`, `mv` or `rm -r`.

Six leaked. `embed a.key >out`, with `embed` in `~/bin`, gives up on the cluster before it looks for the key. So it lacked only a tool, and the next job sent `out`.
`git rev-parse HEAD && cat .env` did the same, and so did a console step that copied a derived file.

Now any local step counts as reading a secret if it names one. That leaves a tool which opens `.env` by itself. To count every step that gave up early would put a whole build on the client for a pyenv `python3`.

A further check asked whether that keeps too much here. A CMake and a Meson project of 18 steps each had a `.env`, a `git describe` header, Python generators, a `--local` step, a certificate and a key.
Through seven builds, with a commit, an edit and regeneration, objects, headers and programs equalled Ninja's. So they did in a folder that f6924c3 had left. A second build ran only the version step.
Of the compiles and links, only the two that held the key came back. With `--dir` for the key and `--map-path`, another checkout reused 17 steps.

It found two small faults. `--dir` for a key does not release what a `--local` step makes from it, since `has_private_name` goes by the name alone.
And under `--map-path`, the header for precompiling still fails in a checkout below `/dev/shm`. The likely cause is that the sandbox records no miss in its scratch folders. `a_real_path_is_found_though_the_mapped_project_is_in_shared_memory` is expected to fail.

## Still open

- The 27th: steps see neither `__pycache__` nor Ninja's logs, so a moved folder loses those.
- A step that ran here is as stale as under Ninja for an undeclared file that it reached only here, by a path that it computes (*tested*).
- What is derived is known only to the cache of the build folder, and only once the step has ended. What Ninja made from a key is sent like any other file. So is what a step made from one that it neither names nor looked for on the cluster (*tested*).
