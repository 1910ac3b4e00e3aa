# A user kept nearly twice their quota by pinning another's data first
**Found** independently. Its script showed it at 17a8669.

**How it showed.** With a quota of 4 MB, they pinned 3.5 MB of another's, put 3.5 MB, and kept both when the other unpinned.

**Cause.** Such a pin had to fit in the quota, but later writes did not count it.

**Fix.** The pin's check tells shard 0 how much of others' data all the user's pins need, and that room is set aside until the user is charged for it or the pins end. Recounts can only lower the figure. The check of a pin of one's own data now counts the others too. A pin of others' data now walks all its user's pins once they may take an eighth of the room, and not only all of it (not measured). Below that, nothing is set aside.

**Test.** `room_is_set_aside_for_a_pin_of_anothers_data_until_it_ends` in `crates/store/tests/store/quotas.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Later.** Two other parts of that known issue remained. A node that restarted forgot what it had not reported, and got a whole new allowance. It now saves a bound on that for each user in `store/unreported`, in the background, and takes it
off the allowance until two recounts have ended. And a recount dropped the charge for a pack that was still on its way. It now also lists the attempts that wrote in the period before it began, and what it has not seen of those stays charged until the next.
So a write that was allowed and never stored is charged for a period longer. The tests are `a_node_that_restarts_does_not_spend_an_allowance_again` in `crates/store/tests/store/quotas.rs` and
`a_pack_that_is_on_its_way_during_a_recount_stays_charged_until_the_next` in `crates/catalog/src/accounts.rs`. Both were seen to fail with the fix switched off.

**Last.** That left the charge dropped for a pack that took over a period. Writes are no longer charged: [the check is at the door](../quotas-at-the-door.md), after the pack has been stored, and the file is gone.
