# Images

A native command needs a root file system. `crates/image` has the two ways to get one, which `kiln image` uses.

## Importing a container image

An archive is untrusted, and its layers change each other through symlinks, hard links and whiteouts.

- **Unpacking each layer on disk** was not built. Every step would resolve a path that the archive controls, and `lib -> /usr/lib` must be followed, but inside the image.
- **Chosen:** the layers are applied to a tree in memory, whose files wait on disk under numbers. The folder is written once, at the end, by hard links. So `put` can store it as it does any other, with its times.

Each node remembers the last layer that touched it, since a whiteout hides only lower layers wherever in its own it comes. A layer is checked against the digest of its decompressed bytes, which both formats have.

Two libraries needed fences. `tar` reads a long name into memory whatever its size, so only 1 MiB may be read between entries. `ruzstd` stops after one frame, and a layer may have many.

The tests make their own archives. No archive from Docker or a registry has been tried, and speed has not been measured.
Devices, FIFOs and names that are not UTF-8 are left out and counted. Holes are filled.

## Capturing a machine

Leaving out known secrets from all of `/` fails open, so `capture::includes` takes only the system's folders of programs and named parts of `/etc`, only what every user may read, and nothing that is named like a key.
Looking inside files was rejected: it cannot be quick when nothing has changed, and libraries hold the same markers that keys do. So a secret that anyone may read, under `/usr` with an innocent name, is taken.
Nothing in `/opt` is, nor any `.pem` file, even a certificate.

On a Debian 12 machine with many toolchains it takes 103,950 names and 5.8 GB, and a warm walk on one busy thread takes 0.7 s. The tests of native commands now all run from such a capture.

## Checked independently

No path led out of an image. Each of these failed a test, and is fixed:

- Each opaque whiteout walked all that its layer had put in the folder, so 60,000 of them had not ended after 60 s. A folder now remembers the layer that last cleared it.
- A hard link cost one name, though whatever stores the image reads it as a copy. It now costs its bytes.
- A layer could be listed many times, and be padded with empty gzip members. Its stored bytes now count each time.
- A capture took ten planted secrets that anyone could read, such as `server.key.bak`, `id_ed25519_deploy`, `.config/gh/hosts.yml` and `/lib/credstore`. A list of names can never be whole.
- `javac` could not start from a capture, since Debian keeps Java's settings in `/etc`.

By reading, and not tried: a sparse file in the PAX format is imported as its raw entry, under `GNUSparseFile.0`.

## One handle is the whole image

An image needs variables, and a table of times for Python's `.pyc` files.

| Option | Why not, or why |
|---|---|
| A second handle, or a record beside the pin | Users and tasks would have to carry two things, and keep both alive. |
| A wrapper tree, with the root inside it | A plain tree would be a second kind of image. |
| **A folder `.kiln-image` at the root, which commands do not see** | Any tree is an image, `kiln get` and `kiln put` keep one whole, and its rows are observed like other lookups. |

That folder and the made-up files of `/etc` are added to the scan as entries that are on no disk (`files/put_image.rs`). So there is one upload and one pin, and the index covers them.
A second upload on top of the first would have had a node walk the whole tree twice.

Every row that a command finds is part of its result's reuse. So only the kinds of file whose times a tool checks get a row, and two machines whose `ld.so.cache` differs only in age share results.

## Stamps for files that are not the user's

The index trusts a file only with [proof](bugs/k6-index-trusted-without-proof.md). That needs a lease, which only a file's owner gets, a known disk, which a container's overlay is not, and times finer than seconds,
which a disk made from an archive lacks. Most users would have read all of `/usr` at every capture. So an image's files are trusted on their inode and times, unless a lease shows a writer.
What that misses is a write through a mapping that stays open, and packages are not installed so. After a reboot all is read once more.

## Speed

A development build captured 6.3 GB, of which 5.1 GB were distinct, into clusters on a tmpfs of the same machine, whose load was 18 to 45 on 32 cores.

| | Seconds | The client's processor time |
|---|---|---|
| One thread only reads the files, from memory | 7.0 | 4.1 |
| The first capture, to one node | 10.2 | 17.3 |
| The same to three nodes, which then hold 15 GB | 30.9, and 15.4 the second time | 28.7, 21.7 |
| `find /usr -size +100G` | 0.6 | 0.5 |
| A capture with nothing changed, five times | 2.5, 5.2, 9.3, 2.5, 2.6 | 1.3 |

One thread reads and cuts, and that should bound the first capture: cutting is its largest cost, at 15%, and hashing the next. Neither a release build nor a cold disk has been measured.
With nothing changed, no byte is read or sent. But the nodes spend 3.8 s of processor time, 40% of it switching threads, as they check every link of the tree.
Skipping that for an image that was pinned lately was weighed and not built: capturing again is how a user repairs an image that has lost a part.

## Still open

- That check, which every put of a large tree pays.
- A cluster needs room for three copies. One with 2 GiB says in a second that its disks are full.
