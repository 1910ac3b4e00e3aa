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
