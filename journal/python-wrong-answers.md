# Four wrong answers of Python tasks

[An independent test](python-tested.md) left four ways for a Python task to give a wrong value with no error. Each now has a rule, and a test that failed before it.

## What a skipped statement did

The old rule tracked groups of names that might share objects, and assumed that no async task reads files, loggers or a function's attributes. It had been patched several times.

| Option | Why not |
|---|---|
| Add files, loggers and functions to the groups | It is another list of what to distrust, and the next omission is another wrong answer. |
| Skip only imports and `def`s | The example's `TO_LINEAR = np.round(...)` would be refused. |
| Refuse statements that mention a path | A package can choose its own path. |
| **List what a skipped statement may touch, and refuse the rest** | |

Only a definition is skipped, since a bare call such as `load_dotenv()` exists for its effect. It may mention lost names, constants, and the user's functions that it calls and that obey the same rule.
`np.array(WEIGHTS)` is too common to refuse, so a list, dict, set or function will also do if its reference count shows that only its one name holds it. That name is then lost.
The count replaces the groups: it is the interpreter's own record of aliases, and needs no tracking. For the same reason `gc.get_referrers` finds a `globals()` that was kept.

Files cannot be bounded by names, as `X = np.save("/tmp/a", ...)` shows. So after such a skip, an async task that misses a path, or lists a folder, fails unless it made that folder itself.

The price is more refusals: `np.random.seed(0)`, and `{Kind.a: np.pi}` with an enum, now fail the import. One assumption remains: an import or an assignment's call does not change the standard library's own state, such as the root logger.

## Data files beside the script

| Option | Why not |
|---|---|
| Send the files that the source names | A computed name is missed, and a secret that is only mentioned is uploaded. |
| Send an empty stand-in for each file | It uploads the names of a home folder, with no bound on depth. |
| Audit hooks, or wrappers in `os` | `stat` has no audit event, and `cv2.imread` or a subprocess goes around both. |
| Fail on any miss in the working folder | `os.makedirs`, `shutil.copy` and Matplotlib's search for its settings all miss there. |
| **Send checksums of the local names, and check each miss below Python** | |

In WebAssembly, three WASI calls are wrapped at link time. For a native task, the sandbox already lists each miss and listing, and the parent reads that list. Kiln's importer looks at a second mount, so that its probes are not taken for the user's.
A miss whose checksum is absent is a true answer. Both folders are mounted several levels deep, so that `..` is seen too.

The checksums are in the script's tree, so a first run's outputs changed the job, and a repeated `--key` would have been refused. The key now also finds a job whose tree differs only in that file, by the search that `kiln exec` uses for times.

Two mistakes showed in tests. wasi-libc has one buffer for paths, so the check's own `lexists` replaced the path being asked about, and missing files existed. And a `SyntaxError` looks for a source called `<unknown>`, so `log.exception` failed the task.

## A batch's items

Each item now has its own mount of each input. That left what an item leaves in the process.

| Option | Why not |
|---|---|
| Fork for each item | An earlier study measured 12.7 ms an item against 5.7. Worse, every child would draw the same numbers from an unseeded `np.random`, which is a new wrong answer. |
| Refuse an item that changes a global | A table that is loaded on first use is correct code. |
| **End the batch after such an item, and run each of the rest alone** | |

The check is a checksum of all that the user's modules hold, of `os.environ`, and of the fixed names in `/tmp`. It includes the shared random generators only if a top level mentions a seed.
It took 0.14 to 0.16 ms of processor time for each item with the example's globals, and 5.9 ms with an array of 10 MiB (three runs, outside the sandbox and without the listing of `/tmp`).
A cook of 800 textures cost the node 1.46 to 1.58 processor seconds before, and 1.56 to 1.62 after, in three runs each on a busy machine. That leaves out the Pythons' own time.

This rule detects, and so it is not complete. It does not see state inside a package, in an object that can be neither pickled nor printed, or behind `functools.cache`, which is exempt on purpose.

## A dataclass's other attributes

An attribute that is not a field used to pass if it could not be compared. Now it must be shown to arrive: the constructor makes an equal value, which shares no list or dict with the sender's. Slots and cached properties count too.
