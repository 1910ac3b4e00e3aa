# After two of four were forced, the other two returned beside one old disk, and the jobs accepted since were lost

**Found** independently.

**How it showed.** c and d died, a and b were forced, and jobs were accepted and joined. Then c and d started just as a got back a disk from
before the forcing, while b was paused. a, c and d elected a leader, and those jobs were `unknown_task`.

**Cause.** Only a and b know of the forcing. a has forgotten it, and a shard of four [restarts without one answer](../recovery.md#doing-without-one).

**No rule can prevent it.** Take a second history, in which all four lose power as c and d die, nobody forces anything, and b never returns.
In both, a, c and d start with the same bytes on their disks, and hear only each other. Kiln promises that they carry on in the second, so they carry on in the first.
Whatever the forcing writes on a goes back with its disk, and c and d were out of reach. Any other node that it told may be as silent as b.

**Tried.** Making every restart wait for all four saves the jobs. It also failed four tests, each of which holds that a shard of four comes back without one replica.
And an operator who then forced a, c and d would lose the same jobs. It was not kept.

**What was done.** `force-recover` names the nodes that were left behind, and it and [the guide](../../docs/operating.md#losing-a-quorum) say to bring them back one at a time, while the shard has a leader.
The first to return then catches up or erases its replica, and no three are left that do not know.
`abandoned_nodes_that_return_one_at_a_time_*` in `crates/consensus/tests/group/four.rs` shows that, as does the script's control.

**Closed** by [a new design](../membership.md). The three may still accept jobs if they are not fenced, but they erase nothing, and stop once they hear of the new generation. See `abandoned_nodes_that_return_*` in `crates/consensus/tests/group/forcing.rs`. Its script is in `testing/known-bugs/fixed/` at a632d0b4.
