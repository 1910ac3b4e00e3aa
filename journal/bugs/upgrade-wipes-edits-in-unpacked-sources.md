# An upgrade, or a touched stamp, had sources unpacked over edits

**Found** by independent testing of upgrades.

**How it showed.** The first build after de893528 called an empty stamp edited, and ran its local step again.

**Cause.** That release logged the time of a step's newest input, so each output seemed newer than its run.

**Fix.** An empty stamp that is only newer counts as touched, and its time vouches for its inputs. Any local recheck now keeps the edits too.

**Test.** cli `a_stamp_that_is_newer_than_the_log_says_is_no_reason_to_unpack_again`.

**Cost.** A local step with another kind of output still runs once after the upgrade.
