# Running a step that Ninja would not

## The problem

Kiln promises to notice undeclared inputs and tampered outputs, so it runs steps that Ninja finds fresh. Build files do not expect that: an unpacking step [wiped the user's edits](bugs/build-after-ninja-wipes-unpacked-sources.md), and patches were applied twice.
The two promises truly conflict over an edited output, which one says to restore and the other to keep.

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Trust what Ninja built | [It was tried](ninja-turns.md), and left stale outputs in six ways. It does not help when only Kiln builds. |
| Write only declared outputs | A stamp step's real products would stay stale. |
| Hold back files that the step both read and wrote | `copy_if_different` does both, and must be written. |
| Fail the build on any conflict | An edit in unpacked sources would fail every build that Ninja passes. |
| **Run the step on the cluster, and sift its result** | Built. The run itself harms nothing, and shows exactly what the step reads and would change. |

## How a result was first sifted

- **Whose is the file?** Kiln's memory says, or else the file's time beside the step's entry in Ninja's log. The user's is kept, unless it is an output in the build folder or beside one. Then it is saved and replaced.
  A file elsewhere that is replaced on the word of its time is saved too, so a wrong guess loses no bytes.
- **Do the changes add up?** The command is run as `(c) && (c)` in another job. What differs from one run is a patch, a counter or chance, and is not written.
- **Has anything that it reads changed?** If not, and its outputs are the same, nothing but its products is written. A second `cp -r a b` would otherwise make `b/a`.

A local step cannot be sifted, so it runs only on known grounds.

## What went wrong

- Holding back every appended line broke a test in which a step does new work and logs it. A log beside the outputs now gets its line if both inputs and outputs have changed.
- After a patch had failed and been left standing, the step was remembered as making only its stamp, so its next failure counted. That is now remembered.
- Giving a local stamp its old time back changed its status, which the next step took for grounds to unpack. Stamp steps now go by modification times.

## One rule

That design kept a file whenever it was unsure, warned once, and remembered the step as fresh. So it could exit 0 with a stale result, and it forgot a recheck's consequences when the build ended.
Now each changed place is written, kept because the step is up to date without it, or refused, and a refusal fails every build until the user removes or touches the output.

- **An edit conflicts only with news.** Kiln remembers what the step made in place of each edit. If it makes the same again, nothing is stale.
- **A date is no patch.** The trial already ran the command once, twice over, and once more. If the first and last runs differ, the file differs by chance. If they agree on the second, so does the run between them.
  The first version forgot that another step may change the file between those runs, and so counted twice in 5 of 12 runs of one test.
- **Another step's work counts as an edit.** A `chmod -R` or a formatter passes on the user's bytes, and a `run` target writes the user's data.
- **A file that a failed step has patched is not its input.** Otherwise every edit to patched sources would fail the build. It is known from Kiln's memory, from the `.rej` file beside it, or from the command, since `git apply` leaves no trace.

### What follows a recheck

| Option | Verdict |
|---|---|
| Give a recheck's outputs their old times | Needs no state, but `make` and CMake's `install` would then skip the new bytes. |
| Touch the followers, so that Ninja finds them fresh | Ninja's log would vouch for a step whose declared input has changed. |
| Build the followers too | Does not survive Ctrl-C or a failure. |
| **Record the time that each file would have had** | Built. The row is written before the file, outside the cache. Plain Ninja does not read it, so a build that leaves risky steps behind puts those times back on the files. |

### A step on this machine

| Option | Verdict |
|---|---|
| Try every such step on the cluster first | Sends a command that the user kept here, and shows nothing of one that gives up early. |
| Run only what the cluster has run to the end | Fails every build after a commit, if a step runs `git describe`. |
| Refuse whenever the project has edits | Nearly every project has. |
| Copy the edits, and put back all that change | Would undo a save that the user makes meanwhile. |
| **Copy the edits, and put back those that no save explains** | Built. The others are saved, and named. |
| Run the step under overlays | Built in bd852391, and [taken out](#confinement). |

All but the chosen options were weighed on paper. One wrong guess was tried: that a stamp which a local recheck touched should always count as new. `mkdir -p` then had sources unpacked again, so it counts only if some other file changed.

### What is left

- After plain Ninja, only times tell an edit from a later step's work. A wrong guess fails the build or replaces a file of which there is a copy.
- Nothing tells a patch from a generator on this machine, since a trial there would do the harm.
- A new program or variable gives no failure for a step that cannot run twice. Each update of the C library would otherwise fail every `PATCH_COMMAND`.

## Confinement

Copying edits lost three ways: a patch was repeated, a repository was not among the copies, and a download over an edit looked like an editor's save. Each came from guessing afterwards what a step had done.
So bd852391 gave such a step no real files to write. That design [lost](#why-it-lost).

| Option | Verdict |
|---|---|
| Never recheck here, and refuse if an input has changed | Fails the build after each commit, if a step runs `git describe`. It was the fallback where there were no user namespaces. |
| The nodes' sandbox | Needs FUSE, cgroups and stored trees, and these steps read what must not be stored. |
| Rehearse in a view, then run for real | The second run may differ from the first. |
| Run under overlays, and sift the upper layers | Built, so that one rule and one writer served both places. |

All but the last were weighed on paper. Nothing was timed. A step that needed a trial ran four times instead of once. One that was known to use the network got no trial, and was refused instead.

What went wrong:

- The trial's doubled command was not passed to the local run, so a patch passed for a generator. The old expected failure caught that.
- Only the outermost of nested overlays was mounted. All tests passed as root. For an ordinary user below root's folders, every write failed with `EOVERFLOW`, since an overlay cannot copy up a folder whose owner is not mapped.

### Why it lost

The wrong guess was that a step's files are all that it does. A step runs on this machine because it needs the machine: its servers, locks, caches, owners and network.
A view cut it off from the first four, and held back nothing on the last, so trials repeated deployments. Those harms came with ordinary builds, and most gave no warning.
The three losses that it cured need an edit, a patch or a repository among the step's own files. So the copies are back, and [one of those three is still open](bugs/local-recheck-has-the-real-files.md).

Independent testing of bd852391 found these. None was there before it. The last came from another part of that commit, and the rest went with the view.

- `testing/known-bugs/fixed/recheck-deploys-four-times` at 11528eeb
- `testing/known-bugs/fixed/recheck-drops-a-download-in-the-cache` at 11528eeb
- `testing/known-bugs/fixed/recheck-drops-an-output-in-pycache` at 11528eeb
- `testing/known-bugs/fixed/recheck-fails-on-other-owners` at 11528eeb
- `testing/known-bugs/fixed/recheck-has-a-server-overwrite-an-edit` at 11528eeb
- `testing/known-bugs/fixed/recheck-has-a-server-read-old-files` at 11528eeb
- `testing/known-bugs/fixed/recheck-ignores-a-held-lock` at 11528eeb
- `testing/known-bugs/fixed/recheck-refuses-a-nested-build` at 11528eeb
- `testing/known-bugs/fixed/recheck-refuses-a-new-download` at 11528eeb
- `testing/known-bugs/fixed/recheck-repeats-requests-for-a-shared-log` at 11528eeb
- [used-step-misses-a-changed-input](bugs/used-step-misses-a-changed-input.md)
