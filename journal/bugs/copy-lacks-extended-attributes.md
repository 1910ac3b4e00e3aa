# A native command's copy of a file lacked its extended attributes

**Found** by independent testing of commands.

**How it showed.** `cp -a a b` under `kiln exec -o .` succeeded, and `b` had none of the `user.*` attributes of `a`. Nothing was lost, since a file with attributes is never replaced or removed.

**Cause.** A tree stores no attributes, so the sandbox shows its inputs as a file system without them.

| Option | Why not, or why |
|---|---|
| The client copies the attributes to a file that has its source's time | `cp -p` keeps the time and must not get them. [Guesses of that kind](../exec-is-a-download.md) caused seven bugs before. |
| A table of attributes in both directions, and a view that answers `getxattr` | Exact, but the overlay would then ask the view at each lookup, and every upload would ask for each file's attributes. Not built. |
| **The result lists the inputs whose attributes the program asked for, and the client refuses it if one of them has any** | Built. The view answers `listxattr` with `EOPNOTSUPP`, which programs saw before too. |

**Cost.** Each `listxattr` on an input is a round trip to the view, and so is each folder that the overlay copies up. A program that asks and then drops the attributes, as some versions of `ls -l` and `cp -p` do, is refused needlessly.

**Still open.** The overlay lists the attributes of all that it copies up, and the view cannot tell that from the program's own call. So a file that the program also moved, removed or changed is left out, as is a folder in which it wrote.
`mv a b` therefore still gives a `b` without attributes, though it says that `a` is still there. A program that asks for one attribute by name is not seen either.

**Tests.** `a_copy_that_would_lack_its_originals_extended_attributes_is_refused`, and `a_file_that_is_moved_keeps_its_extended_attributes`, which is expected to fail.
