# Folders that change a little

**Problem.** A snapshot changes by a few files between builds, but `kiln put` read and hashed all of it each time: for
40 GB that is over a minute before a rebuild can begin. `kiln run` likewise fetched and wrote every output again, which
also made every tool downstream take them for new.

Much of what follows was later found to be unsafe, and replaced: see [what the index now trusts](bugs/k6-index-trusted-without-proof.md),
[ignore files](bugs/client-kilnignore-braces.md) and [the writer](bugs/client-parallel-runs-delete-outputs.md).

## Put: an index, as in Git

The client keeps, for each path that it has stored, a tree of each file's device, inode, modification time and status
change time, with the handle and pack that it got (`files/local/`). A put scans the metadata on up to 16
threads. A file or a whole folder that is unchanged becomes one link to what is stored already.

- **An edit that keeps size and modification time** still moves the status change time, which no program can set.
- **Two writes in one clock tick** would leave it alone. So a file that changed within 20 ms of the scan is not trusted
  (2 s if its file system keeps whole seconds), and is read again the next time.
- **A damaged index** could name the wrong handle, so it has a checksum, and counts as empty if that fails.

The index says what the cluster *had*. Since then it may have collected or lost any of it, and a put promises that all
of it is stored. These were weighed by argument, and only the last was built:

| How a put learns that old parts are still there | Against |
|---|---|
| Find the root by its handle, and pin it | Says nothing of a pack whose holders have all lost it. Putting again is how a user repairs that. |
| Follow the packs' references in the catalog | A second kind of check, beside the one that new parts need anyway |
| **A node follows every link, as for any upload** | Its cost grows with the number of files, and not only with the change |

I expected that last check to take seconds, and to need a shortcut for subtrees that had been checked before. It did
not: the whole put takes about as long as `find` does ([figures](../docs/performance.md)). If it fails, or old packs
are still short of copies after 5 s, the put starts again without the index.

**Left.** A changed file costs itself, the listings of the folders above it, and that check. A file is read whole,
though only its changed chunks are sent. A network file system may go on showing a file's old times after another machine has changed it. `kiln put --reread` is the way out.

### Writes through a mapping

Like Git, the index missed these, so a put gave the handle of the old bytes. On ext4 only the first write to a page changes the file's times, until
the page has been written back. On a tmpfs none does, if the page was read first. Both were reproduced. The last option is the main one.

| Option | Against |
|---|---|
| `fdatasync` each file before reading it, which protects its pages again | A flush of the disk for each of 500,000 files |
| `syncfs` once | Each put waits for all that other programs have written. It is used only on overlayfs, where a lease was granted for a file that had been mapped and closed. A `volatile` overlay ignores it, and falls back on the next row. |
| Trust no file that changed in the last few minutes | After a checkout, every put in those minutes reads everything. |
| **Trust a changed file only if the kernel grants a read lease,** which shows that nobody has it open for writing | Two calls that need `unsafe`, and an open for each file that has changed. Another user's files fall back on the row above. |

Files on a tmpfs are never trusted. For other users' files it assumes that the kernel writes a page back within 15 minutes, where the default is 35 s; a suspend could break that.
An overlay on top of a tmpfs is not recognised. For the microseconds of a lease, another program's non-blocking open for writing fails.

It costs nothing that shows. These are seconds for `bench/data.py reput --nodes 8`, three times each in turn:

| | First put | Unchanged | One file changed |
|---|---|---|---|
| Before | 4.7, 4.7, 5.5 | 1.1 to 2.8 | 1.3 to 1.7 |
| With leases (`89bddc5`) | 3.9, 5.2, 5.3 | 1.1 to 2.2 | 1.4 to 1.7 |

## Ignore files

Only `.kilnignore` is honoured, in the folder and in those above it, with the `ignore` crate's rules. `.gitignore` and
`.ignore` are not, and hidden files are kept. Studios keep generated assets out of Git and vendored code out of searches,
and a build needs both. A file that is silently left out is a wrong build, whereas one too many costs only time.

## Outputs: compare, then write

`kiln run` lists the outputs beside a scan of the folder (`files/write/sync.rs`). A file of the right length is hashed,
unless the index knows it; all else that differs is fetched into a staging folder, and renamed into place once
everything has arrived. Nothing about the last run is believed, so a file that someone edited or deleted is put right.

**Left.** A file that differs is fetched whole, even if it is a package of which one texture changed.

## Millions of files

The aim is a put after one edit in twice the time of `find`, with bounded memory. Neither holds, and nothing has been tried yet. These are three puts each of tiny files in folders of 50, on ext4 in memory,
to three local nodes, by a development build at a load of about 30 on 32 cores.

| Files | `find -size`, seconds | The put, seconds | The client's processor time | Its peak memory | The index |
|---|---|---|---|---|---|
| 50,000 | 0.11 to 0.13 | 0.57 to 0.80 | 0.3 s | 64 MB | 5.2 MB |
| 500,000 | 1.06 to 1.15 | 3.1 to 4.8 | 2.5 s | 261 MB | 52 MB |

So 5 million would take 30 to 45 s where `find` takes 11, and 2.2 GB. The client holds the old scan and the new whole, and writes the whole index again. An index in pieces, one for each large folder, would bound that.
The client's work is spread over 16 threads, so most of the wait should be the nodes' check of every link, [as for an image](images.md#speed).
