# A compile that used `__TIME__` was reused with its old date

**Found** by an independent reading of the promises.

**How it showed.** Under `kiln exec` or a task's `Command`, every user got the first compile's date. Only `kiln ninja` noticed the macro.

**Cause.** A compile was trusted to owe nothing to the clock, since a Linux program reads it without a system call.

**Fix.** A compiler must find the time zone before it writes a date. A native compile that looks for `/etc/localtime` or `/usr/share/zoneinfo` is not reused, nor is a WASI compile that reads a real clock. Searching the sources for the macros was the alternative. It would read every header once more, and would be fooled both by comments and by pasted tokens.

| Traced | Without the macro | With it |
|---|---|---|
| gcc 12 and clang 14, lookups of the zone | 0, and also with `-flto`, in links, and in `ar` and `cmake -E rm` | 1 |
| ccache before gcc | 1 | Not traced |
| clang 22 for WASI, reads of a clock | 0, and also in `wasm-ld` and `ar` | 1 |

**Cost.** Outside `kiln ninja`, a compile by nasm or behind ccache is never reused, nor is one that uses the macros with `SOURCE_DATE_EPOCH`. The sandbox's version is raised, so every native command runs once more.

**The first fix missed** an image with no `/etc`, where the lookup stops early, and a `TZ` that names a file elsewhere. Taking a missing `/etc` for a sign would have ended all reuse in such an image, since the loader looks there too.
Pointing `TZ` at a marker would have changed the time that is written. So the view works out where the command would look, and shows a compile each missing folder on the way as an empty one.
Musl reads no file for `TZ=UTC`, and a shell can set `TZ` itself. Such compiles are not reused.

**`-march=native`** is no fault of reuse. A result is kept for each set of labels and processor models, so a reused one is what a new run on some permitted node would give. The flag means the machine that compiles, and a label chooses that machine.

**Tests.** `a_compile_that_writes_the_date_is_not_reused`, `a_compile_that_writes_the_date_is_not_reused_though_the_folder_of_its_zone_is_missing` and `a_compile_that_reads_the_clock_is_not_reused`.
