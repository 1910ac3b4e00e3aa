# A witness that still held an undo let a change of voters finish, and one old disk then lost joined jobs

**Found** independently, at b2310fb. [A fix](old-disk-after-drain-loses-jobs.md) left it.

**How it showed.** The leader was cut off just as it undid a drain. Its link returned for a moment, and its successor finished the change. With one old disk, it then led under the old voters.

**Cause.** A replica counted as a witness once it matched the joint entry. openraft searches for the match from below, so that comes before the undo is truncated.

**Fix.** [Nothing is undone](../membership.md#changing-voters), and a witness holds an entry of the present leader's term.

**Test.** The model of changes in `crates/consensus/tests/model`, and `an_old_disk_loses_nothing_however_long_*` in `crates/consensus/tests/group/replacing.rs`.
