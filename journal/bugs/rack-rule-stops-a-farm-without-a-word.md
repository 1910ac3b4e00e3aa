# The rule about racks stopped things without saying so

**Found** by independent testing of that rule, which had caused all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `drain` and `remove` hung while a shard was `STOPPED`. | Their steps are commits. | They refuse within about 3 s, before they send a step, and say how to get out. To commit the drain in one rack would confirm whatever was proposed before it. | `a_farm_that_a_workers_rack_has_stopped_goes_on_once_that_is_put_right` |
| With one of the two racks that had disks down, `kiln status` said only "degraded". | It never asked the rule whether the nodes in service could meet it. | It does, and says "unavailable". A healthy farm gets a note of its two racks. | `the_status_says_that_writes_have_stopped_without_one_of_the_two_racks_that_have_disks` |
| `kiln cluster up` did not recover a local cluster whose folder had been copied. | A copy might lack the record of a later invitation. | A copy's disks are as old as its record, and an operator who forced it by hand would know no more. So `up` no longer asks. | `a_backup_lets_go_of_what_was_unpinned_before_a_forcing_that_kept_all_that_the_last_one_saw` |
