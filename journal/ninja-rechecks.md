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

## How a result is sifted

- **Whose is the file?** Kiln's memory says, or else the file's time beside the step's entry in Ninja's log. The user's is kept, unless it is an output in the build folder or beside one. Then it is saved and replaced.
  A file elsewhere that is replaced on the word of its time is saved too, so a wrong guess loses no bytes.
- **Do the changes add up?** The command is run as `(c) && (c)` in another job. What differs from one run is a patch, a counter or chance, and is not written.
- **Has anything that it reads changed?** If not, and its outputs are the same, nothing but its products is written. A second `cp -r a b` would otherwise make `b/a`.

A local step cannot be sifted, so it runs only on known grounds.

## What went wrong

- Holding back every appended line broke a test in which a step does new work and logs it. A log beside the outputs now gets its line if both inputs and outputs have changed.
- After a patch had failed and been left standing, the step was remembered as making only its stamp, so its next failure counted. That is now remembered.
- Giving a local stamp its old time back changed its status, which the next step took for grounds to unpack. Stamp steps now go by modification times.

## What is left

- A local step that never goes to the cluster runs if a recheck has really changed its declared input, as it would under Ninja from then on.
- A step that gives up on the cluster before it shows what it replaces is run if a file that it reads has changed.
- An undeclared output that differs by chance, and is not beside a declared one, looks like a patch. It is kept, with a warning.
