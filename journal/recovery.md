# Rejoining with a bad disk

**Problem.** Raft assumes that a disk keeps what it was given. In the first experiments both etcd and
openraft lost an acknowledged write when a replica returned with an empty disk, and openraft also with an
old one: write on A and B, kill A, and start the damaged B beside a stale C. A replica cannot tell that its
disk is old, so every restart must be doubted. Holding each restarted replica back until a leader had caught
it up was safe, but then restarting a majority deadlocked.

## The rule

Whatever a replica promised, a vote or an acknowledgement, it promised to another voter. So before a
restarted replica takes any part in Raft, it asks **every** other voter for its term and the end of its log,
**twice over**. The highest answers are its *floor*. A learner's log is left out. In a shard of
[four](#doing-without-one), one answer may be missing.

1. It starts as if it had already voted in the floor's term. So it cannot vote twice in a term, or follow a
   leader that it helped to depose.
2. Until its own fsynced log reaches the floor, it neither campaigns nor votes for a log that ends below it.
3. It answers these questions even while it is asking them. So when all restart at once, all get a floor, the
   one with the longest log is already at its floor, and the others may vote for it.

Nothing is written for this, and it costs two round trips. It is in `crates/consensus/src/recovery/`.
"Every voter" means those of the newest membership in any answer, [with its learners](membership.md).
openraft's `allow_log_reversion` is on, so that a leader refills a log that has shrunk; the floor is
what makes that safe.

| The disk is | What happens |
|---|---|
| old | The rule. |
| empty | The node says that it has no such replica. That counts as its answer. The leader makes a new replica there under a new id, fills it as a learner, and swaps it in through a joint membership. Messages name the replica that they are for, so the new one never speaks for the old. |
| damaged | As for empty. The files are kept until a leader asks for their place, or has replaced the replica elsewhere. |
| full, or failing fsync | The replica stops without acknowledging, and tries again every 2 s as a restart. Meanwhile it still answers its restarting peers. After 45 s of that the leader replaces it. |
| hung | The same, once a write has taken 10 s, and 1 s more for each 10 MiB. Seconds are counted one by one, so a pause of the process is not taken for a hang. The write may yet land, so the replica starts again only after it has returned. |
| on a node that stays silent | After 45 s the leader replaces it, on a machine with no replica if there is one, and spreads the replicas again once there is. If it returns, it erases itself once a leader that a quorum has just confirmed says that it is no member. |

## Doing without one

**Problem.** On [real machines](separate-machines.md) a shard of three lost power with one replica out of reach, and had
no leader for 100 s. With one dead for good it needs a person.

**Three replicas cannot do better.** Say that a shard commits while any one replica is away, and that C is away.
In one history, C has been away all along. In the other, B was away while C and A committed an entry, and then A's disk
went back to before it. After a power loss A and B hold the same bytes in both. If they carry on in the first, they lose
the entry in the second. Only something that was told of the commit *before it was acknowledged* can tell the two
apart, and that is a fourth replica, whatever it is called. In general a commit reaches n − 1 replicas at most, a restart
hears n − 1 at most, and the two must share two, as one may have forgotten. So n is 4 or more.

| Option | Trouble |
|---|---|
| Witnesses that are told of the log's end now and then | A disk that went back by less than that interval passes. The simulation's ambush goes back by 0.45 s. |
| Witnesses that are told before each acknowledgement | A fourth replica, but with a protocol of its own and no log to repair from. |
| Commit on all three, and record with witnesses who is left out | Every commit waits for the slowest disk, and it needs a second commit rule beside openraft's. |
| Inode numbers, or a mark of a clean stop | A snapshot of the block device keeps both. |
| Replacing a silent replica sooner | No help when all lose power together, or when there is no spare node. |
| Five replicas, hearing three of the four others | **Unsafe.** The absent leader may still count an acknowledgement that the restarted replica has forgotten, and commit with it and one more. The restarted one and the last two then elect a leader without that entry. Mending this needs every replica to fence the absent one first. |
| **Four replicas, hearing two of the three others** | A third more ledger, a commit waits for the third fsync of four, and a split into two and two has no leader. |

Any two majorities of four share *two* replicas. So one that has forgotten a promise is never the only link, even if the
absent one counts that promise later. And each commit is on three, so the floor still covers all of them: a replica
catches up before it votes, as promised. The code is `may_be_silent`. A replica waits 250 ms a round for the last answer,
and spares none if a peer has lost its replica.

A change of voters must be known to a majority of the old ones before the new ones commit on their own. openraft skips the joint
membership where majorities must meet anyway, so [Kiln appends it itself](bugs/old-disk-after-unjoint-change-loses-jobs.md).
A voter that leaves erases itself, so [two that stay must know too](bugs/old-disk-after-drain-loses-jobs.md).

`kiln cluster plan` gives a shard four replicas where there are four machines. With fewer, two would share a machine
and be lost together, so it keeps three. `--replicas 6` also spares one answer, and survives two deaths while it runs.
The first idea was five. Working through the late acknowledgement showed it to be wrong, and a test now replays that history.

## Assumptions

- **One bad disk in a shard at a time.** A disk counts as bad until its replica has reached its floor or been
  replaced. One that did without an answer stays bad until it holds a commit made since it came back, which the
  first node to join supplies. If most are known to be empty or damaged, the shard refuses and `status` says why. Two *old* disks,
  or an old and an empty one, cannot be noticed and may lose commits.
- A disk goes back in time only while its process is stopped. Restoring a virtual machine's memory is not covered.
- A disk that is older than two replacements of its peers does not meet both a replaced replica that has not heard so,
  and a former one whose folder has been emptied. That assumption [has since been dropped](a-disk-of-any-age.md), and a shard of three no longer restarts beside an empty disk.

## What it costs

- With four replicas, any three that can talk carry on, whichever of them have restarted. One away *and* one empty
  leave no majority, as with three.
- **With three, a replica that restarts while another is away waits for that one.** The shard is then down, though
  two are up; plain Raft would carry on. So after power loss **all** must come back, though one may be empty. A shard
  [is given a fourth](bugs/k16-three-replicas-for-life.md) once the cluster has a fourth machine.
- If the absent one never returns, an operator must [force a recovery](membership.md#forcing), and vouch for the waiting disks. That is the only guess, and a
  person makes it. The window for this is the 45 s before a dead replica is replaced, or for ever on a cluster
  with no spare node.
- With five replicas a restarted one also waits for all four, but the other three carry on and replace the absent
  one.
- A shard of two survives an old disk but not an empty one, since replacing needs a majority of the two. A shard
  of one has nobody to ask.
- A node that changes its address [gets a new replica](membership.md#moving).

## The model

`cargo test -p kiln-consensus --test model` checks the rule with stateright, on three and four replicas with any
interleaving of elections, delayed appends, restarts and rollbacks of log, term and vote. It checks that a term
has one leader, that a commit is never lost, and that someone can lead after all restart at once. Raft is only modelled, but the
rule's decisions are made by `recovery/rule.rs`, the file that nodes run. The model has no membership changes, and none of the code that
asks and waits; the [simulation](simulation.md) runs those.

| Replicas | Terms | Entries | Restarts | All at once too | States | Run |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 2 | no | 514,973 | always |
| 3 | 2 | 1 | 1 | yes | 87,310 | always |
| 4 | 2 | 1 | 1 | yes, and one never returns | 463,773 | always |
| 4 | 2 | 1 | 2 | no | 17,629,116 | with `--ignored` |
| 4 | 2 | 1 | 2 | yes, and one never returns | 25,693,063 | with `--ignored` |
| 3 | 2 | 1 | 3 | no | 22,927,004* | with `--ignored` |
| 3 | 3 | 1 | 2 | no | 32,285,008* | with `--ignored` |
| 3 | 2 | 2 | 2 | yes | 92,280,763* | with `--ignored` |

\* Counted before states that differ only in the replicas' names were merged.

Each part was taken out in turn, and the tests require the checker to catch it.

| Without | The checker finds |
|---|---|
| any floor | a lost commit |
| the floor's term | two leaders in a term, and a lost commit |
| the floor's log | a lost commit |
| asking everyone, of three or of five | a lost commit |
| counting a disk as bad until it holds a new commit | a lost commit, after two old disks |
| asking twice | a lost commit |
| answering while asking | no leader after power loss |

A wrong guess: asking twice was meant to cover a leader that counts an old acknowledgement between two of the
answers, and then crashes before its own fsync. With one rollback the checker found no fault in asking once,
because that leader's own floor protects the entry. But the first replica then believes that it has caught up,
with the entry on one disk only, and a later rollback of that disk loses it.

## "Ready" came too early during a replacement

`a_replica_with_a_corrupt_disk_catches_up_before_it_votes` failed once on a busy machine. `kiln cluster found` said that
the shard was ready 0.3 s after its leader began to replace the damaged replica; the test killed the leader, and nobody
was elected. Nothing was lost, but `kiln cluster wait` would have told an operator the same.

A newcomer calls itself a voter as soon as it has the joint membership, and a replacement on the same node hides the lost
member, since the survey lists replicas by address. While the membership is joint, an election needs a majority of the old
members too: two of three, of whom one is lost and one was just killed. A leader now reports a change of members until
it has committed. `the_leader_may_die_as_soon_as_no_replica_gives_a_reason_to_wait` failed before that, and passes now.
