# Some moves still drop extended attributes

**Found** by independent testing of [an earlier fix](exec-drops-a-files-attributes.md), which missed these cases.

**How it shows.** Under `kiln exec -o`, `mv d x` drops the attributes of an empty folder in `d`, with no error. So does `mv d e; sed -i s/a/b/ e/a` for `d`, and `echo x >>a; mv a a.1; :>a` for `a.1`.

**Cause.** `carry_tags` pairs folders only through the files that moved with them. Its refusal passes over folders that have entries, and paths that are in use again.

## Still open

No fix was tried. More guesses from names and bytes would leave other cases. The result should say where each file and folder came from.

**Test.** `testing/known-bugs/data/exec-drops-an-empty-folders-attributes`.
