# One worker's rack stopped the farm, even after it was put right

**Found** by independent testing of [the one rule for durability](../one-rule-for-durability.md), which caused it.

**How it showed.** A farm with `--replicas-on` named its one rack a machine at a time, or one worker restarted with `R1` for `r1`. The shards stopped, as they should. They stayed stopped once every `node.toml` was right.
A farm that was upgraded in such a layout was told to make its other nodes transient, which those nodes refuse.

**Cause.** A leader in breach forwards no command, and it judged the layout by the committed roster. So the join that would have mended the layout waited for itself.

**Fix.** While `replicas_on` is all in one rack of several, consensus takes a known node to be where its pending join says. That includes a hello that waits behind the same node's earlier join.
At other times it still goes by the committed roster, or a join that adds a rack would hold itself back. The status now says how to take a node out of a stopped farm.

| Option | Trouble |
|---|---|
| Let only the roster's commands commit | Proposals commit in order and with no gaps, and a user's is usually ahead. The leader relies on that order throughout. |
| Refuse the hello that causes the flaw | It does not help a farm that upgrades in this layout, or one whose racks are named in turn. |

**Cost.** What was queued commits just before the mending join, and not just after it. If the leader dies between them, the next one waits for that node's hello.

**Still open.** A drain does not commit in a stopped shard, so taking the other rack out needs `force-recover`.

**Test.** `a_farm_that_a_workers_rack_has_stopped_goes_on_once_that_is_put_right`.
