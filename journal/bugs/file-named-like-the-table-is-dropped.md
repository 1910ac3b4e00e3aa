# A file named `.kiln-hard-links` is dropped without a word

**Found** independently, at f6924c37.

**How it showed.**

    mkdir s; echo mine >s/.kiln-hard-links
    kiln get $(kiln put s) -o g    # both succeed, and g is empty

So is a folder or a symlink of that name. A step of `kiln ninja` does not find such a file, and gets no warning.
A tree that 91f6ce3 stored with one came back whole then, and without it after the upgrade.

The documents reserve the name, and a native command that leaves it fails with a clear message.

**Cause.** `crates/files/src/local/scan.rs` hides the name, since a client of format 9 downloads a table as a folder. `Reader::list` hides it too. Neither asks whether it is a table.

## The fix

A scan refuses the name. A listing hides it only if it is a folder that begins with a row, which costs one more read in a folder that has links.
Both sandboxes find the name exactly when a listing has it, so that rule is written once.

Renaming the table would have been exact, but no name was forbidden before format 10, and the handles of stored trees with links would have changed.

**Test.** `what_an_earlier_release_stored_under_the_name_of_the_table_is_whole` reads such a file through a download, a native command and a WASI one.

## Checked independently

b2310fb stored a tree with that name as a file, a symlink, an empty folder, folders of files and of symlinks, and one of 3,000 entries.
After an upgrade to f1f9ceeb, `kiln get` and a native `find` gave the whole tree, and a WASI command read three of the files.
A native command that edits, removes or moves such an entry fails, with a message that names it.

## What that left

Independent testing at de893528 showed that tasks can make the name too, and reading the fix above showed four more ways.

- A folder that began with a row was hidden with whatever else it had. An old client downloads a table as a folder, so a user could have added to one. A listing now reads the whole folder, once for each process, and hides it only if every entry belongs in a table.
- A real table was *shown* once a build had removed its first row. The same rule cures that.
- A native command never saw the name at its root, and neither kind of command saw what was mounted at `/.kiln-hard-links`. The first is now shown, and the second refused unless it is a tree with no bytes.
- A task could build a table by hand, or unpack one, and that folder was hidden. `Tree::from_paths` now refuses a folder of that name that has no bytes in it.

The host call still takes a table, since `kiln ninja`'s driver is an ordinary guest, and those of earlier clients must run during an upgrade. A guest that goes round the SDK gains only what `ln` gives any command:
readers join only names of the same tree whose bytes are equal.

**Tests.** `a_listing_hides_a_table_of_hard_links_and_nothing_else_of_that_name`, `a_folder_that_could_pass_for_a_table_of_hard_links_is_refused`, and the one above.
