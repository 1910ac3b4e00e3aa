# An operator ended a user's pin three times, and the audit log recorded it once

**Found** independently, at d3f51a3.

**How it showed.** The user had pinned the object again each time, within a minute.

**Cause.** An equal event within a minute is taken for a retry, and an unpin had nothing to tell it apart.

**Fix.** Its event carries the version of the pins that it saw.

**Test.** `each_unpin_of_a_users_object_is_recorded` in `crates/cli/tests/cluster/storage.rs`. It was seen to fail without the fix. The script and its
control now hold.
