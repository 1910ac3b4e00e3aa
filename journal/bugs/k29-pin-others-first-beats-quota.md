# A user kept nearly twice their quota by pinning another's data first
**Found** independently. Its script showed it at 17a8669.

**How it showed.** With a quota of 4 MB, they pinned 3.5 MB of another's, put 3.5 MB, and kept both when the other unpinned.

**Cause.** Such a pin had to fit in the quota, but later writes did not count it.

**Fix.** The pin's check tells shard 0 how much of others' data all the user's pins need, and that room is set aside until the user is charged for it or the pins end. Recounts can only lower the figure. The check of a pin of one's own data now counts the others too. A pin of others' data now walks all its user's pins once they may take an eighth of the room, and not only all of it (not measured). Below that, nothing is set aside.

**Test.** `room_is_set_aside_for_a_pin_of_anothers_data_until_it_ends` in `crates/store/tests/store/quotas.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Still open.** By reading, two other parts of that known issue remain, each until the next recount: a node that restarts forgets what it had not reported, and a recount can miss a pack on its way.
