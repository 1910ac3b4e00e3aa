# With two racks, a newcomer's death leaves a second or two of commits in the larger alone

**Found** while [its stall](spare-is-never-given-a-replica.md) was fixed.

**How it showed.** The smaller rack's replica dies, and then its replacement. A command commits before the next spare has a replica.

**Cause.** openraft appends no membership until the last has committed. So the entry that added the dead newcomer must commit in one rack before another can be added, and every command before it commits too.

**Open.** Three ideas were weighed, and none was built. To excuse only entries up to that one still commits those that were waiting. To add every spare at once sends up to eight copies of the state between the racks.
To fill a spare outside Raft needs a second way to replicate. `a_commit_waits_for_a_second_spare` is expected to fail.
