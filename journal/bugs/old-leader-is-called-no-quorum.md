# A new client said `no_quorum` of a leader that was only too old

**Found** by independent testing of an upgrade.

**How it showed.** Against a healthy farm of format 10, `kiln jobs` and `kiln cluster add-pool` of format 11 failed with `no_quorum`.

**Cause.** A search for leaders reports a mismatch only if no node lets the client in, and asking who leads works between versions. The
leader's own refusal was kept only as text.

**Fix.** If the last reply before a client gives up was a mismatch, that is its error. It still waits for its `--timeout`: failing at once
would break commands that now outlast the replicas' upgrade. Nodes behave as before.

**Later.** `kiln put` still said `store_unavailable`, since the catalog's client gave up before the call could give its reason.
Since format 13 [every node refuses another version](../frozen-rules.md), so the call fails at once.

**Test.** `a_client_that_is_ahead_of_only_the_leader_waits_and_then_says_so`.
