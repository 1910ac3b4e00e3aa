# Backups

## The problem

There was no way to back up a farm. Restoring copies of the nodes' folders revived a revoked user and left the farm unavailable, since the copies were taken seconds apart.

## What is copied, and how

These were compared on paper, and only the last was built.

| | Why not |
|---|---|
| Shards' snapshots and nodes' packs | They tie the backup to the old roster and number of shards, and have caches, garbage and tokens' secrets. |
| Each pin as files, through `get` and `put` | Ninety nightly builds cost ninety times their size. A listing hides tables of hard links, and a tree that repeats itself can expand without bound. |
| Chunks and Merkle nodes, by their hashes | Each is fetched, stored and sent once, and every handle comes back as it was. |

A job travels as pages of up to 512 tasks, each stored as an archived job is, so the archive's conversions cover backups too. A restore writes the jobs to a new segment. That may come after later jobs of the same name, so every page of a search now says how late the rest may have ended.

The folder keeps only the latest backup, and no file in it ever changes. It refuses any other cluster. Otherwise the first nightly run after a disaster would replace the backup with an empty one.
Every run reads the whole folder by default, since an incremental backup that trusts old files keeps their damage for ever.

## Why a restore only adds

A name goes from a generation to its enrolment and then to the next generation, and a restore only moves it forwards. Shares and limits are restored at version zero, which any real change beats. So a restore can be repeated at any time, and needs no record of its progress.

With the old authority, old credentials work as soon as the shards exist. So `restore` itself bootstraps them, after it has told the nodes who is revoked.

The authority's key is not in the backup, and does not encrypt it: an operator who has lost that key too should still get the data back.

## Measured

One run each, with an optimised build, three nodes and a client on eight cores of a machine whose load was over 140, all in memory. Each gigabyte was one blob and 100,000 files of random bytes.

| | Time | Client's processor time | Its memory | Copied |
|---|---|---|---|---|
| First backup of 1 GB | 8.7 s | 6.9 s | 454 MB | 1.00 GB |
| First backup of 2 GB | 16.0 s | 12.6 s | 515 MB | 2.01 GB |
| After 1% of one tree changed, and ten insertions | 3.3 s | 2.5 s | 101 MB | 6.7 MB |
| No change, with `--quick` | 1.1 s | 0.5 s | 90 MB | 0 |
| Restore of 2 GB onto empty disks | 26.0 s | 10.2 s | 249 MB | 2.02 GB |
| The same restore again | 19.8 s | 5.9 s | 149 MB | 11 MB |

A first backup of 1,005 pinned jobs and 250 MB took 1.4 s. Restores across slow links have not been measured.

## Revocations after the backup

A restore with the old authority brought back everyone who had been revoked since the backup, and only printed a warning.

| Option | |
|---|---|
| End every old credential at a restore | It closes the hole, but 2,400 people each need a new file on the day of a disaster. A restore into a cluster with a new authority already does this. |
| **Record each change in the folder that the command ran with, and apply that at a restore** | The operator's folder is not on the farm, and a restore needs it anyway. |

`name-changes.jsonl` gets a line for each `add-user`, `revoke`, `remove` and `remove-pool`, and `plan --replacing` copies it. Names only move forwards, so it merges with the backup in any order.
It cannot know of changes that were made with another operator's folder, or after the copy of the folder that survives. Nothing can, once every record of them is lost.
