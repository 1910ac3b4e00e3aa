# A finished `kiln unpin` struck again, and removed the pin of a later put

**Found** independently, at bdb6977.

**How it showed.** After an outage of the client's link, the kernel delivered the abandoned first request seconds after the command had exited.

**Cause.** `Unpin` did not say which pin it meant. Nor did `SetQuota` say which quota it replaced.

**Fix.** Each shard's catalog has a version. A client reads it before its first try, and every try carries it. An unpin does nothing if the object has been
unpinned since, and is refused if it has been pinned since; a client that is still there then reads the version again. `SetQuota` is refused likewise. It costs
one read for each put, pin, unpin and change of a quota (not measured), and each shard remembers each user's last 512 unpins.

**Test.** `a_late_unpin_leaves_the_pin_of_a_later_put` and `a_late_change_of_a_quota_leaves_a_later_one` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.
The script and its control now hold.
