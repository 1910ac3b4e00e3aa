# Sharing compiles between checkouts

## The problem

A colleague's checkout at another path reused nothing. With `--map-path` it reused 7 of OGRE's 196 steps, since a precompiled header kept the rest at their real paths, and gdb found no sources.

## Can it be exact?

No, so it is not the default. CMake names sources by absolute paths, `assert` expands `__FILE__`, and a compiler may fold that string's length or bytes into code.
To use a mapped object whenever it does not contain the mapped path would be exact for nearly all, but `sizeof __FILE__` leaves no trace, and no object with debug information would pass.

## The options

| Option | Verdict |
|---|---|
| Map to `/src`, and tell users of gdb's `substitute-path` | That is `--map-path`. Each debugger, profiler and editor needs its own setting. |
| Relative paths in debug information, as with ccache's `base_dir` | Not built. gdb then finds sources only from one or two working folders. |
| Write the real path over a placeholder everywhere, as conda does | Not built. In `.rodata` the length is part of the code, so `__FILE__` would need a hundred slashes of padding, and a string that the compiler has split is missed in silence. |
| **That for debug information only, and a relative `__FILE__`** | Chosen. |

Strings in `.debug_str` and `.debug_line_str` are found by their offsets, so the path is written at the start and the rest is zeroed. That is done in objects and not in programs, since a linker merges strings by their endings.
DWARF 4's table of lines has strings in a row, which get leading slashes instead. An object with the placeholder anywhere else is thrown away.

The cost is that a changed object is no longer the one that the cluster has. A link there needs it uploaded, and no link is shared.

## Precompiled headers and unity sources

CMake writes `#include "/real/path"` into both. Compiles get a copy with the placeholder, at a path where no `.gch` is, so the header is read as text.
To share the `.gch` itself was rejected: the next edit compiles on the client, and would take the placeholder from it.

## A wrong guess: paths in macros are rare

The first version kept any compile with the path in a `-D` flag at its real path. A colleague's GLib then reused 644 of 883 compiles, since 237 of its tests get `-DGLIB_COMPILE_SCHEMAS=` and a path, which few use.
To search the sources for the macro's name would miss a pasted token. Instead the macro is defined again as `__TIMESTAMP__@`. Any expansion makes the compiler look for its time zone, which the sandbox
already reports, and the `@` ends the compile before code is generated. Such a compile goes again at its real path.
The colleague then reused 879 of 883 compiles.

## What independent testing found

A user's own `-ffile-prefix-map` was taken to cover the checkout if it merely began with its path, so a map of the build folder alone left the placeholder in `__FILE__`.
A map of a folder above the checkout no longer matched at all. GCC's `-flto` without `-g` was thought harmless, but a link with `-g` then wrote the placeholder into the program.
All three now keep a compile at its real path. Clang 14 also puts a path in a lambda's type, which no flag maps.
That string is caught in an object, but a length that has been folded from it is not.
So a compile by clang is now shared only if it names the checkout by relative paths, as Meson's do. Clang is known by its name, or by the folder of its own that it looks for.
To give it relative paths in place of the placeholder was rejected, since the length would still not be Ninja's. `--map-path` shares those compiles, at a path that the user has chosen.
