# Six simulated seeds failed after a shard was forced down to one replica

**Found** by 6,000 seeds of the simulation's `consensus` on 87d3b3ad, from 13100000.

## Five seeds: the scenario destroys a shard's only disk

No shard outlives the loss of its only disk, so `Farm::until_grown` is meant to hold the faults back until a forced shard has two voters. It asks `leader_of`, which gives the first leader of any generation.
In these seeds, the replicas that were left behind were only cut off, and still had a leader with several voters. So the wait ended at once, and the adversary later rolled back the disk of the only voter.

| Seed | Generation of the leader that ended the wait, and the latest | What followed the rollback |
|---|---|---|
| 13100471, 13100728, 13104419 | 0 and 1 | A second forcing lost commits, and the checker said that it "did not say that it might". |
| 13101248 | 2 and 3 | The old majority went on, and replaced the rolled-back replica. The forced generation's commits were gone, and the checker waited for more of them. |
| 13102759 | 1 and 2 | The old majority replaced the rolled-back replica, and was then shelved when the newcomer returned. A second forcing was refused. |

**Proved.**

- A temporary trace gave those generations. With the wait changed to ask only the latest generation's leader, all five seeds passed. That change also alters the rest of each run.
- In the first three, the checker's message is false. Each second plan lists the rolled-back replica in `at_risk`, so the command would have refused without `--accept-loss`.
  `force_if_stuck` overrides that with `OnRisk::KnowBetter`, which assumes that every commit is on some disk.
- Commits really were lost in the first four, but the only voter that had them was rolled back. In 13101248 nothing warned of it, because nodes that `force-recover` had left out were running, which [the guarantees](../../docs/guarantees.md#what-all-of-them-assume) forbid.

**Only suspected.** The refusal in 13102759 may be a fault of the product. `survivors` in `consensus/forcing.rs` takes the latest generation that any replica has, and gives up if its longest log names no voters.
The newcomer had probably received no entry, and so hid the logs of the generation before. Its log was not inspected, and stopping it first was not tried. The refusal loses nothing.

## One seed: the checker misses a commit

In 13105217 the one survivor was draining. It proposed once before the operator had been answered, and handed over to a newcomer before it proposed again.
`Commits::era_for` begins an era only on a survivor, so it took all of the newcomer's commands for doomed, and waited for ever.

**Proved.** A trace showed the newcomer commit 48 commands, which extend the earlier log. With the newcomer counted as a survivor, the seed passed.
Seed 10101285 [once failed after the same steps](../final-check.md#four-simulated-seeds), and probably for this reason.

## Whether 35c1efac caused them

That commit makes a leader write a membership before it sends it. It changes neither the plan of a forcing nor these two parts of the simulation. It does change timing, and so may decide which seeds meet them. The seeds were not run without it.

## Fixed

- **The suspicion held.** `a_newcomer_with_no_entry_does_not_hide_the_logs` got the same refusal from the product. `survivors` now passes over a log that names no voters, and the plan names the lost generation's voters as at risk.
- `until_grown` asks only a leader of the latest generation. That is the wait that the scenario always meant, and it changes no check.
- `era_for` also begins an era on any leader of the forced generation, so more commits are held to the promise. To go by the generation *alone* was wrong: if a forcing is refused because a leader has just been elected, that generation never begins, and 3 of 200 seeds waited for ever.

The six seeds pass. That proves little by itself, since replicas now send other bytes, and four of the six passed for that reason before anything was fixed. The evidence is the new test, and the traces above.

## Restoring into a generation of full size

One rule would close this family: a forcing takes the best log, and bootstraps all the named nodes from it, as etcd's restore does. No shard of one would ever grow.
It was not built. A farm of two machines now [stops when either is lost](../no-majority-in-one-rack.md), so a forcing onto a single node must keep working, and such a shard must grow again by itself.
So a shard that was forced down to one must still be forced again if it restarts before it has grown. [The model](../membership.md#forcing) loses a commit without that wait.
