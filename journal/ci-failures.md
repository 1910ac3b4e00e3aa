# Tests that failed by timing or chance

**Problem.** Four full runs of CI in a row failed, each on a test that usually passes. For each such test, the question was whether the product has a race, the test has one, or the machine was only starved.

## A deaf node's tasks restarted after 5.001 s

The promise is 5 s. A node that cannot hear its leader sends two more renewals, in 1 s, and is suspected 3 s after the last. But it also hangs up, at the first renewal that comes 3 s after its last grant, which is at 3 or 3.5 s.
Since 1cf1f5cd a leader allowed a node that hung up 1.5 s to dial again. That makes 5 s, if the cut came just after a grant. The first suspects, the changes for relays, had no part in it.

A hang-up now earns no time. A node that the leader has kept waiting already has 1.5 s from the leader's answer, and a backlog of handshakes is already not counted. The worst case is 4 s and a tick.
The scenario then took 3.79 and 3.95 s, at a load average over 100 on 32 cores.

The other deadlines, in one run of all 55 scenarios at that load:

| Deadline | Limit, s | Worst, s |
|---|---|---|
| A restart after silence, if the node is not deaf | 5 | 3.25 |
| A restart after a kill | 2 | 0.81 |
| A stop on a node in reach | 2 | 0.17 |
| A stop on a node that is cut off; its lease is 8 s | 10 | 6.05 |
| The quarantine of a sick node | 15 | 9.53 |
| A small job beside a sick node | 20 | 12.3 |
| A small job beside a greedy user | 5 | 2.99 |

Two scenarios failed in that run, and passed when they had cores to themselves. Beside a hostile user a small job took 8.1 s, and then 1.27 s, against a limit of 5 s. A huge job's cancel took 1.18 s, against 0.5 s.

## Kiln and Ninja left different files after Ctrl-C

The test was wrong. To interrupt a step, it arms that step's gate, which waits for a file called `stop` and removes it. The gate then stayed armed. Seed 1003 interrupts `o8`, cleans, and later interrupts `o7`, so both are ready at once.
If `o8` removes the file first, `o7` finishes. Real Ninja, alone with those two steps, did so in 9 of 2,100 runs. With a file for each step it did in none of 2,100.
CI's log was cut off before the failing round, so this is the cause that fits the failed assertion and the seed's history. It was not seen in that log.

## A user of three times the weight got 73% of the slots

`weights_hold_across_shards` allows 72 to 78%. It gave 73.3 to 74.8% before [offers](offers.md), and 72.7 to 73.3% since.

A freed place goes to a rival by chance, and "one slot" was added to that chance so that equals take turns. That slot was counted at the usual weight. A user of weight 3 frees three times as many places, and so lost three for each that they won.
The flows balance when the lighter user is half a slot per unit of weight ahead, which on 24 slots is 73.4%. The chance is now counted in the holder's own slots, for which a rank carries its user's weight.

Ten runs on the busy machine then gave 73.3 to 74.9%, with a mean of 74.0. On simulated time, with fsyncs of 1 ms, the mean rose from 73.2 to 73.7%, and the lowest of all cases from 72.4 to 72.6%.
One shard alone gives about as little, so the rest is not from offers. It may be that a share is counted in whole slots, each of which is 4% here. That was not tested.

## A deleted job's bytes came back into its owner's quota

`deleting_a_job_frees_its_owners_quota_and_the_disks` failed once at a load average of 200, and in none of 48 further runs. Its user's usage had read zero and the disks were free, yet a write was refused for 15,000,627 bytes.
That is about the size of the blob's records, and 37 KB less than the recount had charged before. So it came from the compactor's shares, which can be a round older than a recount, and were charged for any pack that nobody else paid for.
A share of a job or a pin now counts only if some root still leads to its pack. A test of the collector shows the stale charge. The order of events in the failed run is inferred from the figure.

## Two checks that had become weaker

- **Which attempt was accepted.** A node that is cut off never hears the fate of its offer. The fault harness now asks the ledger about each task that has two offers. In the eight scenarios of zombies, it was told of 78.
- **A shard's clock across a stall.** With followers made to trust a late entry, all 24 seeds of `restarts` passed, since a parent's clock is moved up by each end that it hears of. The simulation now checks each new leader's first entry instead. 21 of those seeds then fail.

## Not reproduced

Each of these had failed once. All 702 tests of the profile `cluster` were run ten at a time, at a load average of 100 to 150, and none failed by timing. A second run, at 200, found only the quota's race.

- `a_results_objects_outlive…` and `a_log_waits_for_room…` passed.
- Seeds 12 to 161 of the simulation's `rush` passed, with seed 15 among them. A seed has another history after any change to a message, so that says little about the one that failed.
- The test that wipes two disks lost 86 to 176 results in its first round, in six runs of six, and may take five rounds. A guess was that nodes' partners are drawn at random, so that some clusters have no pack on any pair that it wipes. But a node's id follows from its name, so the pairs are always the same.

Seven tests of uploads wait in vain if the target folder is on a tmpfs, whose files Kiln never trusts to be unchanged. Three of `kiln ninja` fail if its `tmp` is a symlink.
