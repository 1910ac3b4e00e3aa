# `--list-files` omitted a file that was then sent

**Found by** independent testing of uploads.

**How it showed.** An include from outside the searched folders was learnt from a depfile during the build.

**Cause.** The list knows only earlier builds' depfiles, and did not say so.

**Fix.** It says what it cannot foresee, and by which rule such a file goes. To be complete it would have to run the compiles, or print every tracked file.

**Test.** `listed` in `ninja/farm/sources.rs` asserts the note.
