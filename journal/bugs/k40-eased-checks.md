# Five checks were weaker than their promises, and the fault harness lacked the faults that lost data

**Found** by reading, at bdb6977.

**How it showed.** No run of the harness had met the bugs in pins and holds that were found independently.

**Cause.** It had no cut of a single link, no late requests and no pause longer than a lease and a bit, and it never looked at pins. Checks had been eased after failing runs.

**Fix.** Three scenarios, and `--late` and `--pins` for seeded runs, add those faults and the checker `pins`. A sabotage of the pins' order holds that checker to account. And:

| Check | It allowed | Now |
|---|---|---|
| `bounded_cancel` | 10 s, on a node whose fault had ended up to 2 s before the acknowledgement | 2 s |
| `nothing_lost` | A repeated task, after any fault anywhere in the attempt's life | Only after a fault on its own node, or one that could lose a node as the attempt ended |
| `quarantine` | Any attempt on a sick node that a new leader had fenced | Only if its task also started elsewhere in time, or the farm was flooded |
| `quotas` | A refusal at half of the quota | Only past the quota |
| `spinning_on_every_slot…` | Released attempts before the accepted one | One attempt. Each job has its own node, so no slot is given away twice. |

**Test.** Histories made by hand in `testing/faults/src/check/tests.rs`, for each of the four rules and for `pins`. The four failed with the old rules.
With the order of pins switched off, the scenario lost or revived 8 to 13 pins in each of four runs. The stricter rules have found nothing yet.

**Still open.** `bench/month.py` still lets memory grow by 10% a week. A replica's grew by 7% in [the last run](../retention.md#a-compressed-month), and nobody has traced that.
In a later run of 70 days (development build, `--day-s 10 --seed 1`, a busy machine), that replica's memory stopped rising at about day 41, at 430 to 450 MB: its last week was 1.00 times the one before.
The largest node's was 1.04 times, so the limit was not tightened.
