# A moved file was parted from its outside link if its old name got a copy

**Found** by independent testing of commands.

**How it showed.** `a` had a hard link outside the mounts. `mv a b; cp b a; echo new >>b` under `kiln exec -o` succeeded, and that link kept the old bytes. `mv d d.old; cp -r d.old d` did the same.

**Cause.** `check_copies_will_do` passed over every path that ended with the bytes that it began with.

**Fix.** It checks such a path too, if its input was renamed and the file there now is a new one (`has_made_way` in `files/write/merge/identity.rs`). The move is then refused like any other.
Extended attributes had the same fault, and now follow the move.

**Test.** `the_move_of_a_linked_file_is_refused_though_its_old_name_gets_a_copy`.
