# After `cp -a kiln-out/. game/`, `kiln run -o game` deleted the user's own files

**Found** independently, at bdb6977.

**How it showed.** The run succeeded, and a hand-made file beside the outputs was gone.

**Cause.** The mark was the same in every folder, so a copy of it counted.

**Fix.** The mark holds a hash of its folder's path, and that folder's inode and time of birth. One of the two must match, so a folder may
be moved, or restored in place. `kiln exec -o` does not change a mark. It costs a refusal, until the folder is removed, for a copy of an
output folder, such as the `kiln-out` in a copied project, and for each one that an older Kiln made. A tree that includes a mark now differs
from one checkout to the next.

**Test.** `an_output_folder_may_be_moved_or_restored_but_a_copy_of_its_mark_marks_no_other` in `crates/cli/tests/cluster/local_disk.rs`. It
was seen to fail without the fix. The script and its control now hold.
