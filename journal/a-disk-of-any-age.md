# A disk of any age

**Problem.** [The design of membership](membership.md#a-disk-of-any-age) called one history impossible to survive, and the guarantees assumed it away. Voter c is replaced while it is away, and b is replaced and wiped.
Then a gets a disk from before both, and boots with b and c. Those three hold the same bytes as after a power cut that destroyed b's disk, so they carried on.
On real processes it was [worse](bugs/very-old-disk-loses-joined-jobs-and-pins.md): the two replicas that had every commit joined the fork, and their packs were collected.

The proof was right, and its conclusion was wrong. If two histories cannot be told apart, Kiln can wait in both.

**Rule.** A majority of any voters knows of the next ones. It may include the restarted replica, whose disk may be old. So the lost voters must not be all the rest of it (`lost_witness` in `consensus/recovery/rule.rs`).
A shard of two or three tolerates no lost voter during a restart, one of four or five tolerates one, and one of six two. Only three and five have changed.

## The model came first

Its assumption about age was deleted, and the old rule is now one that a test takes out to find the loss.

| Voters | Changes | Wipes | States, with one old disk | Run |
|---|---|---|---|---|
| 3 | 2 | 1 | Not noted | always |
| 3 | 2 | 2 | 1,749,737 | once |
| 2 to 4, from 3 | 2 | 2 | 2,837,218 | with `--ignored` |
| 4 | 2 | 1 | 11,772,086 | with `--ignored` |

Three changes with two wipes did not finish in the few minutes that it was given.

**A surprise.** Three tests that take out another rule then found no loss: witnesses, notes, and the note of a forcing. The new rule makes up for each of them, by waiting for an operator.
They are kept, since they spare that operator, and their tests now take the new rule out too.

## Options

| Option | Trouble |
|---|---|
| Count a lost voter as silent unless a live leader answers | A leader that was cut off before both replacements still takes itself to lead. In a shard of three, it cannot confirm that without the replica that asks. |
| Count it as silent always | A shard of five would wait for no reason. |
| Let a replica that had a leader a moment ago vouch for the voters | Safety would rest on clocks, and it is no help after a power cut. |
| Keep a note of the voters beside the credential | It helps only if `data` alone is deleted, and the folder may be read-only. |
| **Wait, for later members or for an operator** | Chosen. If the later members boot, the shard recovers by itself. |

**Cost.** A shard of three needs `force-recover` if a replica restarts between another's loss of its data and its replacement, as when a power cut destroys a disk. That forcing loses nothing.
In the simulation's `faults`, which loses disks and power within seconds of each other, 200 seeds needed 63 such forcings. Shards of four, which are the default from four machines on, pay nothing while they have all four voters.
`kiln cluster up` forces by itself if its folder has never added or invited a node from elsewhere, since it can then see every log.

## Never dropping a commit

Several old disks at once can still fork a shard. That is outside the guarantees, but it should not destroy the branch that is right.

- A log records the latest commit that it knows, with its next write or after a second. It refuses to truncate below that.
- A probe carries that commit. A leader that lacks it neither removes nor replaces the asker, and stops once a quorum has confirmed that it leads.
- **A wrong guess:** that the guard in the log would do for a running replica. Raft does not compare entries that it knows to have committed, so such a replica never truncated. It took the fork's heartbeats, and never probed anybody.
  It now ignores all of a term whose leader has contradicted a commit.
- **A bug of the first version:** the leader waited for that quorum before it answered the probe. A deposed leader has none, so the restarted replicas that were to depose it waited for ever.
  Seeds 76 and 81 of the simulation's `consensus` showed it. It now answers at once, and `a_deposed_leader_answers_*` has that history.

Entries were at first compared only by term and index. So a fork went unnoticed if it had passed that index in the same term, or had purged its log beyond it. Neither is unlikely: both branches begin with a restart, and so with the same next term.

| Option | Trouble |
|---|---|
| A hash of the history in every entry and snapshot | A new format for both, and work for each commit. It still says nothing of a purged index. |
| Raise the term by a random amount after a restart | A replica that restarts during an election would depose the winner, and purged logs would stay blind. |
| **A number in the first entry of each leadership, and a list of those that outlives the entries** | Chosen. A commit costs nothing more. |

A probe carries the *era* of the asker's last commit. A leader sends its list with the first append of each stream, and with each snapshot, whose receiver keeps it. That is at most about 10 kB.
The list has 512 eras, so a fork that has had over 250 elections and purged its log is still unnoticed. So is one from a commit of a leadership that format 13 began, if its log was purged in that format.

## A last write of zeros

Each frame is now fsynced with an end mark, which its seal and then the next frame overwrite. A log that ends in neither has lost a write, so `force-recover` asks before it counts on that replica. It costs 16 bytes and no fsync.
A file of an earlier format gets this when it is next written afresh. A disk that puts back the *earlier* bytes is an old disk, for which the operator vouches.

## An abandoned majority

After `force-recover --accept-loss`, the nodes that were left out can confirm jobs if they run where they cannot reach a survivor. No rule prevents that. They hold the same bytes and hear the same silence as when the survivor is dead, and a majority must then carry on.
A client could carry the generation, and refuse an earlier one. But a client that has met the survivor can tell nothing to one that has not, and `cluster.json` is shared and may be read-only. The credentials that a forcing hands out could serve, since the abandoned nodes have never heard of their generation. But nor has a farm that was restored with `--keep-credentials`, which must accept them. Neither was built.
`a_majority_that_a_forcing_left_out_commits_nothing_though_it_reaches_no_survivor` is expected to fail.

Revoking them in the new generation does not help, since they have their own registry. They stop within about five seconds of reaching a survivor, and they [erase nothing](bugs/abandoned-nodes-outvote-the-forced.md).

## Checks that changed

| Was | Is |
|---|---|
| Two tests and two fault scenarios in which a shard of three restarts beside an empty or damaged disk | It must refuse, and a forcing that accepts no loss must then keep everything. |
| The simulation and the seeded fault runs never forced for a lost disk | They force a shard only while it says that this replica is lost. The same checks follow. |
| The simulation dropped older disk images when it wiped a leaver | It keeps them, and wipes after any number of replacements. |
| Two tests flipped a log's last bit | They flip the last bit before the end mark. |
