# When two restarted replicas could not reach each other, every command said to wait for them to catch up

**Found** independently, at 59c2720.

**How it showed.** The advice named neither the link nor `force-recover`, for as long as the link was cut.

**Cause.** It went only by which replicas the client could reach.

**Fix.** If a replica says that it waits for an answer, the advice is to check the links, and names the command.

**Test.** `replicas_that_cannot_reach_each_other_are_not_said_to_be_catching_up` in `crates/cli/src/operate/quorum.rs`. Seen to fail with the fix switched off. The script holds; its control was not run.
