# Steps of a project under `/tmp` were not reused

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** A step that had run first in its job ran again when it followed another.

**Cause.** The folders on the way to a step's outputs were added to the empty stand-in for `/tmp`, which changed its followers' keys.

**Fix.** A folder on the way to a mount is no change to the folder around it.

**Test.** steps `a_change_in_a_folder_leaves_the_folder_around_it_as_it_was_sent`.

**Cost.** None known.
