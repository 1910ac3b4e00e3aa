# `kiln logs -f` left out lines that were stored

**Found** independently, at bdb6977.

**How it showed.** It printed 255,000 of 300,000 lines, and exited 0.

**Cause.** If an attempt ended between the listing and the question to its node, that had only the last 64 KiB, and the reader moved past the gap for
good.

**Fix.** The reader does not pass a gap in the log of an attempt that was listed as live. It waits for the next listing, which has the stored log.
Without `-f` it does so too, for up to 20 s, and then fails.

**Test.** `no_line_is_lost_if_an_attempt_ends_between_its_listing_and_the_reading_of_its_log` in `crates/cli/tests/cluster/watching.rs`. It was seen
to fail without the fix. The script and its control now hold.
