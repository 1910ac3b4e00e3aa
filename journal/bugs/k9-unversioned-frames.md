# A change to openraft's types, or to a frame that is written by hand, needed no new version

**Found** by reading, when the test was written.

**How it showed.** It has not happened. Such a change would have been misread, and not refused.

**Cause.** The test of formats hashed only Kiln's own serialised types.

**Fix.** It also records the versions of openraft and postcard, and hashes the functions that write frames by hand.

**Test.** `no_type_that_is_sent_or_stored_changes_unless_its_version_is_raised` in `xtask/tests/formats.rs`. It was seen to fail when one of
those functions was changed.

**Still open.** The functions are listed by name, so a new kind of frame must be added to the list.
