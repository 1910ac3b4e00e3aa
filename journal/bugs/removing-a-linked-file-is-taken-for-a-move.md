# The removal of a linked file was refused as a move

**Found** by independent testing of [an earlier fix](write-in-place-splits-a-hard-link.md), which caused it.

**How it showed.** `rm -r venv; touch stamp` was refused, since `venv` had an empty file that was linked to a cache.

**Cause.** Any new file with a removed file's bytes counted as that file.

**Fix.** A native result's `edited` now lists every file that the overlay copied up, wherever it is left. Only those can have been moved. A WASI result lists its moves already.
An overlay does not mark a file that has several names, and the old guess was that every such file is an input. Process 1 now marks them itself.
That alone still refused `rm -r venv; :>log` if the log was there before. So the list also has the inputs that were renamed, which process 1 sees.
A linked file that was moved and then edited, or moved and then made anew, used to be parted in silence. Both are now refused.

**Test.** `the_removal_of_a_linked_file_is_told_from_its_move`.

**Cost.** The sandbox's version is 7, so every native command runs once more. A command that removes a linked file, and both moves and edits another, is refused.
