# A file named `.kiln-hard-links` is dropped without a word

**Found** independently, at f6924c37.

**How it showed.**

    mkdir s; echo mine >s/.kiln-hard-links
    kiln get $(kiln put s) -o g    # both succeed, and g is empty

So is a folder or a symlink of that name. A step of `kiln ninja` does not find such a file, and gets no warning.
A tree that 91f6ce3 stored with one came back whole then, and without it after the upgrade.

The documents reserve the name, and a native command that leaves it fails with a clear message.

**Cause.** `crates/files/src/local/scan.rs` hides the name, since a client of format 9 downloads a table as a folder. `Reader::list` hides it too. Neither asks whether it is a table.

## Still open

A scan now refuses the name. A listing still hides such a file that an earlier release stored, and could show whatever is not a folder of rows. That has no test.
