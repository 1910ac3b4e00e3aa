# A mount behind a symlink of the image lost its real times

Found by independent testing of `kiln exec`. With `--dir src::/lib/sdk --times real`, `make` took half of the stale outputs for fresh.

**Cause.** The client keyed the times, and the guards of `-o`, by the path that it was given. The node then moved the mount to `/usr/lib/sdk`.

**Fix.** The client follows the image's symlinks first, so everything goes by one path (`client/root.rs`).

**Test.** `a_mount_has_real_times_where_a_symlink_of_the_image_leads_it`.

**Cost.** A few lookups in the image before each native command.
