# Python, tested independently

The rule for [top-level statements that need a native package](../docs/python.md#imports) was new, and only its author had tested Python tasks.
So someone else read the SDK and aimed small programs at five promises, on 614135e2 with one node and on 658f6ddc with three.

Each find showed at least twice. For skipped statements, the same file was also run in plain Python with numpy, and on the cluster with a
pure-Python module in numpy's place. Those two always agreed.

## What held

| Promise | Tried |
|---|---|
| What a skipped statement could change is unusable | Shared iterators, closures, `functools.cache`, a global that is made on first use, class attributes, properties, subclasses, `:=`, and a registry in another file. Each failed with the statement's line. |
| No stale result | A cached parent over a shared `map` of 60 files, after each of these: an edit of the task's file, of a module, of a module imported inside the function, and of a data file with its size and time kept; a rename; an optional module added and removed; a package that hides a module; and a new lock file, and the old one again. A child with `cache=False` ran again under its cached parent. |
| `map` keeps its order | 49 items in batches of 5, with repeats, exceptions, a crash, and 0 to 39 output files each. Different files with one path. `1`, `True`, `1.0` and `"1"` together. |
| A value arrives as sent, or is refused | 26 values, to both kinds of task: among them `-0.0`, NaN, `10**400`, a lone surrogate, keys of mixed types, and dicts that look like the encoding's markers. |

## Wrong values, with no error

| | Program | Kiln gave | Python gives |
|---|---|---|---|
| 1 | `GAMMA = 1.0`, and then `from tables import *` inside `try` or `if`, where `tables` computes `GAMMA` with numpy | 1.0 | 2.0 |
| 2 | `vars(tables)` or `tables.__dict__`; or `vars()`, `locals()` or `dir()` at the top level | No `GAMMA` | `GAMMA` |
| 3 | A dataclass's `__post_init__` sets `self.seen = []`, and the sender appends 2. With a field instead, it arrives. | `[]` | `[2]` |
| 4 | `with open(path, "w") as f: f.write(str(np.pi))` at the top level, and the async task reads the file | `""` | The number |
| 5 | `logging.getLogger("a").setLevel(int(np.pi))`, or `setattr(config.double, "k", np.pi)` | The old state | The new |
| 6 | A file takes defaults unless `settings.json` exists beside it, in either kind of task | The defaults | The settings |
| 7 | A `map` over one `Blob` three times, whose task appends `!` to its input. Three `File`s of that blob are right. | `a!`, `a!!`, `a!!!` | `a!` for each copy |

The first two have one cause. Reading a lost name is caught, and so is `globals()`, but there are other ways to list a module's names.
The third breaks no `==`, since only fields are sent and compared. The fourth and fifth are state that `_reach.py` assumes no async task reads.
The manual warns of the sixth and seventh, and of `except ImportError`, but nothing stops them. `except Exception` around an import, and
`importlib.util.find_spec("numpy")`, also take the branch for a machine without numpy.

[python-wrong-answers](python-wrong-answers.md) has the rules that ended these. The next table is from before those rules.

## Ordinary code that is refused

Each error names the line, and says to move it into a function.

| Top level | What an async task loses |
|---|---|
| `np.arange(int(os.environ.get("N", 3)))`, `np.arange(os.cpu_count() or 1)`, `np.array(config.ORDER)` | The whole import |
| `TABLE = {Kind.a: np.pi}` | The enum `Kind` |
| `np.arange(DEFAULTS.n)`, where that is a frozen dataclass | Its class |
| `log.debug(np.__version__)` | `log` |

## Not tested

Images from `venv`, `uv.lock` or `handle`, numpy inside a native task, a second user, the client, `kiln.testing`, calls to and from Rust, and faults.

## The four rules, tested again

Someone else followed the guide, and then ran 83 small programs on e2c24573's SDK, each on one node and under `kiln.testing.run`.
The guide worked, except that its nightly script failed on the second night, since `download` replaces no folder.

### Fixed

| Program | What happened | Rule |
|---|---|---|
| A `map` over three files called `scene.json`, read through `functools.lru_cache` | Each item got the first file's text. The path is relative, and caches are exempt from the check of globals. | Different files with one path never share a batch. |
| `load(model)` under `functools.cache`, as the manual advises, where `model` is a `Blob` or a `Tree` | Each private copy had its own path, so 50 items loaded 50 MB 50 times, and the batch had to be halved. | An input has one path for the whole batch. A link in that path leads to the current item's copy. |
| `png.with_suffix(".json").exists()`, or `png.parent.glob("*.json")` | False, though the tree has that file. | `glob` and `files` remember each blob's tree, and the parent checks the item's misses and listings against it. |
| `kiln run tools/job.py`, where the task reads `settings.json` if the shell's folder has it | False. Only the script's folder was checked. | The names in the client's working folder are checked too. |
| A class, or a function under `functools.cache`, that has a hint such as `np.ndarray` and also logs, prints, is registered or has a base class | The import failed, with the advice to write such a function. Eight of the 13 refused imports were of this kind. | A hint that needs a lost name becomes a string, so the definition runs. Evaluating that string fails the task. |

Relative paths for blobs and trees would have needed no link, but they break a task that changes folder, or starts a program in another.
A link as the path's last name would have put a link in a `tarfile`.
The first quoted hints were plain, as in `"np.ndarray"`. For a class, `typing.get_type_hints` then raised a `NameError`, which code could catch.

### A fork for each item

A fork would isolate the state inside packages, and replace the check of globals. This is processor time for each of 100 textures, outside the sandbox, in three runs on a busy machine:

| ms for each item | One loop | A fork each | A fork each, after one item in the parent |
|---|---|---|---|
| Nothing | 0 | 2.0 to 2.4 | 2.1 to 2.3 |
| The example's cook | 5.1 to 5.3 | 33 to 34 | 12 to 13 |
| The guide's cook | 4.0 to 4.5 | 39 to 40 | 12 |

So a fork costs 6 to 9 times the work, mostly because Pillow imports its plugins on first use. Running one item in the parent first still costs 2.4 to 2.8 times, and hands that item's state to all the others.
A fork would also empty `functools.cache` for each item, and would not isolate `/tmp`. The check stays.

Its own price is 0.3 ms an item for a small file, 52 ms with a global array of 100 MB, and 110 ms with a dict of 200,000 lists.
A memo in a plain dict, a `cached_property` or a thread pool at the top level counts as a change, and each item then pays 250 ms to start Python and numpy.

### Still different from plain Python

| Program | Why it stays |
|---|---|
| An item sets `Image.MAX_IMAGE_PIXELS`, and the items after it in the batch see that | Only a fork would stop it. |
| `try: from local_settings import N`, where that file is outside the script's folder, or its name is computed | A miss is normal for an import, and checking each would make every task depend on the folder's listing. |
| `try: import numpy`, or `find_spec("numpy")`, in an async task | It has no numpy. |
| `os.environ.get("QUALITY", "low")`, or a look at an absolute path | A task has its own environment and root folder. The manual now says so. |
| A parent sets a class attribute, and then sends an instance | It is a global of the parent's process. |
| A native task's top level, or a cached function, writes a file at a relative path, and an item asks whether it exists | Each item has its own working folder. |
| The three files called `scene.json`, under `kiln.testing.run` | All its tasks share one process, and so one cache. |

Attributes that are not fields gave no wrong value: a stale `cached_property`, an `InitVar` and an unannotated default were each refused. So was a compiled pattern, which would have been safe.
