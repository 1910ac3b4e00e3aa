# What names a Python image, and where its libraries go

Independent testing found six bugs in the script that makes images. Three gave a stale image or the wrong code, with no error. The script
named an image by one list and copied by another, put all libraries in one folder, and trusted any lock that had no forbidden line.

## The name

| Option | Why not |
|---|---|
| Add the libraries to the old list | It takes `ldd` on about a hundred files at each `kiln run`, and the next omission is silent again. |
| Keep the list of the files that were copied | It misses a new library that comes earlier in a search path. |
| **Name it by the listing that is copied, and by each path that the loader tried** | |

`LD_DEBUG=libs` gives those paths: 207 for numpy, Pillow and `tar`. They are kept beside the image, so an unchanged image costs only a `stat` of each.
The first try read them from standard error. `ldd` joins that to its output, so the image had no library at all, and could not start.

The first version also named an image by its lock's path, so each checkout made its own copy: about 20 in one run of the tests, where 3 had done. Only a `uv.lock`'s folder counts now.

Finding that example's image took 88 to 111 ms of processor time before, and takes 104 to 138 ms now, in four runs of each in turn on a machine with a load of 70. It now also stamps the standard library and 605 time zones.
Making it took 10 s of processor time before, and 14 s now, in one run of each. A lock's packages are now copied once more.

## Libraries

| Option | Why not |
|---|---|
| Refuse two libraries of one name | A vendor's tool with its own `libz` is ordinary. |
| Edit run paths | It needs `patchelf`, and changes files that vendors sign. |
| Put every library where its user looks, and drop `LD_LIBRARY_PATH` | The loader would then miss paths such as `/studio/lib/libc.so.6` in every task, which [fails a task](python-misses.md). A task's own `/tmp` would hide some libraries. |
| **Do that only for a name that two libraries have, and for the libraries that need one** | |

An image without such a name has the same libraries at the same paths as before. A library that only needs a shared name must move too: in `/lib`, its `$ORIGIN` would no longer lead to its own.
If two still want one place, the image is refused.

A library that a program opens by `dlopen` is not found, as before, and the task fails. An extension is asked by itself, so it gets the system's library where an old-style `RPATH` in the Python executable would give it another at home, unless the standard library needs that one too.

## Locks

Refusing a requirements file that does not pin everything would have broken projects that follow the manual. So pip's own report decides. If each line is a pin or an index, and
all that pip installed was pinned and came from the network, the lock is fixed. Otherwise `pip install --dry-run` runs each time, and its addresses, hashes and commits go into the name.
That costs 1.0 s of processor time for one local wheel, and needs the index. A pin without a hash trusts the index not to replace a release, as pip does.

A `uv.lock` is installed by `uv sync`. An export as `pylock.toml` would keep the indexes too, but needs a newer uv.

## Old images and results

The recipe's text is part of the name, so no old image is found. A result depends on the files that its task read, so one that read a stale or wrong library runs again.
An image that a user pinned as a `handle` is theirs to make again: nothing in it says which libraries were lost.
