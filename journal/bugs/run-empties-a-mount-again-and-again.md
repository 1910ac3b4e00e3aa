# `kiln run` moved a mount into its staging folder, and every later run emptied it

**Found** independently. It was there at d3f51a3.

**How it showed.** A volume was mounted below a folder that a new output no longer had. The run emptied the volume and exited with 0, and each later run deleted what had been put there since.

**Cause.** A rename takes the mounts below a folder along. `Folder::remove_all` then went into them, and so did each later clearing of the abandoned staging folder.

**Fix.** `Moves::remove` refuses a folder that has a mount below it, as the kernel already did a mount point itself, and the run's changes are undone. `remove_all` never enters another mount.
It costs one more walk of each folder that is removed, which was not measured.

**Test.** `a_run_neither_moves_nor_empties_a_mount_inside_a_folder_that_it_would_remove` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix. The script and its control now hold.
