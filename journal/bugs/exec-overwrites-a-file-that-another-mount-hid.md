# `kiln exec -o` overwrote a file that another mount hid

**Found** by independent testing of the clients.

**How it showed.** With `--dir game::/game --dir ../release::/game/lib -o .`, an edit to the release's `x.c` landed on the user's own `game/lib/x.c`, with no copy.

**Cause.** The file was in the outer mount's tree, so it counted as seen under another path. Nothing asked whether that path was covered.

**Fix.** A file counts as seen only if its mount is the one that shows at that path. Otherwise the command fails and names it. See [the rule for replacing a file](../replacing-a-users-file.md).

**Test.** `a_file_that_another_mount_hid_is_not_replaced`.
