# `kiln exec -o` refuses some harmless moves of files that have extended attributes

**Found** by independent testing of [the fix](exec-drops-an-empty-folders-attributes.md) that caused it.

**How it shows.** `mv d n; rm n/x; echo 1 >>log` is refused if the files have `user.*` attributes. Nothing is written.

**Cause.** A result does not say which input a file began as. So `lost_file` takes the edited `log` for a place to which `d/x` may have gone, and `lost_folder` any new folder.

## Still open

The fix stays, since the same testing found about 15 cases in which it keeps attributes that were silently misplaced before. No narrower rule was tried.
One would let a result pass if every possible pairing gives the same attributes.

**Test.** `testing/known-bugs/progress/exec-refuses-a-moved-folder-with-attributes`.
