# Some moves still dropped extended attributes

**Found** by independent testing of [an earlier fix](exec-drops-a-files-attributes.md), which missed these cases.

**How it showed.** Under `kiln exec -o`, `mv d x` dropped the attributes of an empty folder in `d`, with no error. So did `mv d e; sed -i s/a/b/ e/a` for `d`, and `echo x >>a; mv a a.1; :>a` for `a.1`.

**Cause.** `carry_tags` paired folders only through the files that moved with them. Its refusal passed over paths that were in use again, and over folders with entries.
Every removed folder had one, the removal of Kiln's mark, so no folder was ever refused. A tie between equal files was also settled by chance, so two empty `__init__.py` could swap attributes.

**Fix.** The result lists the inputs that were renamed, and each of those that has attributes must now be accounted for. If one is not, and the result has something that it could have become, nothing is written.
`merge/moved_folders.rs` pairs a renamed folder by its files, by its parent, or by the names in it, and only if there is one match. A file in a paired folder follows that folder. A tie pairs nothing.

**Test.** `attributes_follow_a_move_that_no_equal_file_shows_or_it_is_refused`.

200 random scripts of three commands (`mv`, `rm`, `mkdir`, `sed -i`, writes) ran locally and with `-o`, on tagged files of which two were equal. Before the fix, 44 lost an attribute.
The first version left two: `mv e x; mkdir x/new` took `x/new` for `e`, and a file kept a source that its folder had given to another.
Of 400 scripts, the second left two, in which a moved empty folder was filled and another was made. So an empty folder is paired only with the sole new one. Then none of the 400 lost any, and 38 were refused.

**Cost.** Unclear moves of things with attributes are refused, such as that of an empty folder by a program that also makes one. Nothing changes for files without attributes.

## Still open

`mv d x; mkdir y; mv x/f y`, where `f` is all that `d` holds, gives the result of `mv d y; mkdir x`. So `y` gets the attributes, and `x` lacks them.
`ln -f a b; rm a; echo x >>b` gives that of `rm a` and an edit of `b`, so the attributes of `a` are dropped. To refuse these would refuse the ordinary twin of each.
The result would have to say where each file and folder came from, which changes what nodes store.

**Test.** `a_moved_folder_keeps_its_attributes_though_its_files_move_on`.
