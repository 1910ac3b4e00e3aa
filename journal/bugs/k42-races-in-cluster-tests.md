# Cluster tests could fail by chance

**Found** [by reading](../same-verdict.md#other-suspects). Only `whoever_keeps_anothers…` had failed, once, at a load of 130.

**How it showed, the causes and the fixes.**

| Test | Cause | Fix |
|---|---|---|
| `machines_that_want_a_module…` | The system. Of two nodes that claimed a module, the one with the lower id compiled it, even if the other had seen no claim and begun. | It keeps its claim, and waits until the other withdraws or publishes. That can cost one more poll, 200 ms. |
| `a_lost_blob_in_a_returned_tree…`, `holders_that_come_back…` | A hedged write makes a third copy. | The set-up is made again, before any fault, if that happened. |
| `random_programs…` | It did not wait for records. | It waits. |
| `a_results_objects_outlive…` | Quick runs could use up its 200 probes. | They are half a second apart. |
| `a_node_that_is_told_to_stop…` | The node had just handed its shard over. | If its log says so, the next leader is stopped. |
| `why_counts_the_slots…` | A slow start lowered the mean. | The job runs for eight times as long as it took to start. |
| `why_names_the_path…` | It slept for a write. | It waits for the explanation. |
| `the_critical_path_is…` | The system. Its root could queue when it woke. | [That no longer dilutes its computing](critical-path-understates-a-parent.md). |
| `whoever_keeps_anothers…` | Probably a hold that lapsed between two slow submits. The error's text was lost. | The data is put again, if it is gone and more than a hold has passed. |
| `a_log_waits_for_room…` | It failed once, at a load of 150, with room for the log. Probably a refused put had left garbage, which was then collected. | It waits for collection, and fills the disks again until nothing fits after that. |

**Test.** Those tests. None of the races was made to happen, so no fix was seen to turn a failure into a pass.

**Still open.** `a_large_file_starts_early…` needs a profile to be saved, and opened, within a second.
`uploads_and_pins_count…` can fail only if a recount misses a pack, which is a fault of the system. Neither has been seen to fail.
