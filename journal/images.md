# Images

A native command needs a root file system. `crates/image` has the two ways to get one, as a library. No command uses it yet.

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

## What remains

`kiln image import` calls `import`, and stores `Imported::root` with its table of times. `kiln image capture` gives `capture::includes` to the client's scan as a filter, and adds `capture::MADE_UP_FILES`.
Neither may honour a `.kilnignore`. An image's table of times and its variables need a place beside it.
