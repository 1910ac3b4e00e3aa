# Two nodes behind a slow link held up a put from a client whose own link was fast

**Found** independently, in review of the fix for [slow links](client-slow-link-fails.md), which caused it.

**How it showed.** A put of 192 MiB that had taken 14 s had not ended after 45.

**Cause.** That fix took a backlog to any two peers for a sign that the client's own link was full, and then asked no other node.

**Fix.** A backlog excuses a node only until it has had three times as long as the fastest took for the same pack. A fetch asks a further
holder unless it has a backlog with each. So a get over a slow link repeats more: 111 s where it was 98, in one run of each.

**Test.** `a_put_goes_round_two_nodes_that_are_behind_a_slow_link` in `crates/store/tests/store/links.rs`, which fails without the fix. The
fetch's half has no test of its own. The script holds, with a put of 12 s and a get of 2, and so does the first bug's.

**Three slow nodes.** With no fast node to compare, such a pack still waited. The client now times a thirty-second of its size to an idle node (`store.ballast`), and asks others once the pack has had
three times as long as all that is on its way would take at that rate. That costs 1% more bytes when the slow link is the client's own. The commit also went to a slow node, behind the pack that had been given up,
and now avoids one. `a_put_goes_round_three_slow_nodes_that_were_to_keep_the_same_pack` was seen to fail without either part. Both scripts still hold.
