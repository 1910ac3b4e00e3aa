# A studio's data: limits and first figures

Each row is a target for moving and keeping a large game's data. Unless it says otherwise, a figure is one run of a release build on a 32-core machine whose load was 80 to 180, so counts mean more than times.

## Putting a snapshot again

**The limit** is one `stat` for each file, which is what `find` takes on one thread, and a node's check of one link for each.

**Memory.** The client held the old scan and the new one whole: 135 MB for 200,000 files, and 2.2 GB for five million by extrapolation.

| Option | |
|---|---|
| An index file for each large folder | A put would replace many files, and not at once. |
| Keep only a hash of each folder's stamps | One edit would have its whole folder read again. |
| **One file, with a listing for each folder after those of its subfolders** | A scan reads a listing when it gets there, and drops a folder that has not changed. Saving copies such a folder as bytes. |

Memory now follows the folders that changed. The first put, an image, and one flat folder of millions of files still hold every entry. The whole index is still written after an edit, at about 100 bytes a file.

## Builds of nearly equal trees that overlap

`bench/data.py overlap --nodes 8 --slots 12 --profile box --scale 0.1` runs 2,000 tasks, and a second build of the tree with 1% of its sources edited. The target is that 2% run again.

| The second starts, as a share of one build's time | 0 | 25% | 50% | 75% | 300% |
|---|---|---|---|---|---|
| Its tasks that run | **100%** | **35%** | **50%** | **41%** | 1.9% |

That is far worse than the 15% that had been estimated. **The cause** is that a task looks for an equivalent once, when it is spawned, among tasks that have ended. Claims are by exact key, and every key differs between two trees.
So whatever the first build has not finished by then runs twice. Nothing has been built for it. Two steps were weighed:

- Look again just before a task that has waited in the queue starts. It costs three lookups a task, and does nothing for builds that run in step.
- Claim a task by its spec without its trees, and wait for another job's owner. That reaches 2%, but a leaf may wait for one that turns out not to match, and a parent must never wait.

## Checked independently

A repeated `kiln put` was compared, by handle, with a put that had no index, 2,643 times on ext4 at f6924c37. No handle differed.
Between puts came up to three random changes: edits that kept size and time, modes, hard links inside and outside the tree, symlinks, ignore files, and folders that were renamed, swapped, or moved out and back.
The index had a bit flipped or was cut short 209 times. Changes during a put were not tried.
