# A change to openraft's types, or to a frame that is written by hand, needed no new version

**Found** by reading, when the test was written.

**How it showed.** It has not happened. Such a change would have been misread, and not refused.

**Cause.** The test of formats hashed only Kiln's own serialised types.

**Fix.** It also records the versions of openraft and postcard, and hashes the functions that write frames by hand.

**Test.** `no_type_that_is_sent_or_stored_changes_unless_its_version_is_raised` in `xtask/tests/formats.rs`. It was seen to fail when one of
those functions was changed.

The functions were at first listed by name, so a new kind of frame could be missed. The test now also finds every function of those crates that turns a number into bytes, which added about twenty.
`a_new_function_that_lays_bytes_out_is_found_without_being_listed` tests the finding.
