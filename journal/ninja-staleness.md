# What `kiln ninja` sends, and how it knows what is stale

It must never be stale where Ninja is, and yet take only 0.3 s more than Ninja when nothing has changed, and 1 s more after one edit.

## Finding the stale steps

| Option | Why not, or why |
|---|---|
| Send every step, and let the cluster reuse | Right, and the simplest. But 1,797 reused steps took 4.9 s, and an unchanged capture of a 6 GB machine takes 2.5 s. It remains as what happens when the client remembers nothing. |
| Ninja's rules alone | They miss undeclared inputs, edited outputs, old times and a new compiler. |
| Scan all folders, and stop if no tree has changed | It must scan 230,000 files to do nothing, and one edit sends every step. Not built. |
| **Remember what each step observed, and check only those paths** | Steps share most of their facts, so each is checked once, in parallel, by the scan's own stamps. The file for 1,797 steps has 4.7 MB. |

A step is stale if either its facts or Ninja's rules say so. The second half looks needless, but it replaces a pass that would mend times and logs for Ninja:
a touched source is sent, reused and logged like any other.

Facts alone would never settle. A step that strips another's output, adds to a shared log or fills a listed folder would make the earlier step stale for ever.
So a difference is excused if a step that comes later left it, as a clean build would, or if a step only appended to the file.

A step that Ninja ran was not observed. [It is trusted only while nothing changes](ninja-turns.md).

## One edit

The figures are for LLVM 16's libraries: 1,797 steps, and 115,000 empty files added to make 127,000 sources. Most compiles were cut down to preprocessing, and the image to about 0.6 GB.
This was a development build of Kiln, with two nodes, on a 32-core machine whose load was 40 to 70, so the walls are rough.

| | Wall | Client's processor | Nodes' processor |
|---|---|---|---|
| Nothing changed: Ninja | 0.14 s | 0.15 s | |
| Nothing changed: Kiln | 0.14 to 0.26 s | 0.5 s | None |
| One edit: Ninja | 0.27 s | | |
| One edit: capture and scan everything (three runs, earlier) | 1.5 to 2.2 s | 2.0 to 2.3 s | |
| Sending only what the steps read last time (median of nine) | 1.78 s | 1.60 s | 0.93 s |
| That, and the last capture (median of nine, in turn with the above) | 1.05 s | 1.16 s | 0.42 s |
| A wrong guess, by a new `#include` (one run) | 2.3 s | 2.8 s | |

Both shortcuts are guesses that the step's own observations check, so a wrong one costs a job and never an answer. The first gains little by itself here.
It is kept because it also spares uploading again all that a cold build downloaded, and verifying all of that at each edit, which these small outputs do not show.

Linking the build folder's tree to the steps' own packs would avoid that upload too. It was not built: each later commit would verify a pack for every step.

**What went wrong.** A guess could leave a folder empty, and so equal to the empty folder in `PATH`. Equal handles are merged in a spec, which changed the step's key, and two tests saw a step run that should have been reused.

## Checks

A script made 84 random graphs with undeclared inputs and outputs, globs, depfiles and `restat`. On each it did twelve rounds of edits, back-dated edits, tampering, Ninja's own builds,
partial builds, Ctrl-C, `kill -9` and edits during a build. After each round the folder equalled a clean Ninja's, and neither tool had work. In 48 of them a node was killed or paused every ten seconds. The last 30 had the guesses above.

## Checked independently

A header and a tool in `/usr/local` were added, edited, back-dated, swapped and removed between builds with a remembered capture. Each build was right.

A source folder that was swapped for an older one during a build left a stale output, which the next build kept. Now the scan notes each folder's inode and names. A file below a replaced folder counts as edited,
and a listing is remembered as it was sent. A folder's status change time would not do, since each output that is written there changes it.

## Still open

- The empty build folder costs the client 9 s of processor time for 1,797 reused steps. That has not been profiled.
- The sandbox does not say which bytes a step read. An edit during a build is known by the file's status change time, and a swap by its folder's inode. A file that goes alone is known by its own inode. A swap in a new capture is missed.
- Outside ext4, XFS, Btrfs and F2FS there are no stamps, and each build reads the project's used files again.
- No test changes a file of the captured image between two builds. That was checked by hand.
