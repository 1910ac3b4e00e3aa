# A leader that half works stays if only clients, or too few replicas, see the fault

**Found** while [the check of leaders](../half-working.md) was designed.

**How it showed.** In the simulation, such a leader still leads after 45 s.

**Cause.** Only voters are witnesses, and those that find fault must be a majority by themselves. That keeps one bad witness from passing a shard round.

**Open.** No fix has been tried. A client's word cannot be taken, since any user could then unseat leaders. `a_leader_that_only_clients` and `a_leader_that_cannot_be_dialled_is_replaced_while` are expected to fail.
