# The folder of reusable results grew past `reuse_bytes`

**Found** by reading, at bdb6977.

**How it showed.** After 8,000 cached tasks, a folder with a budget of 2 MiB took 4.5 MB.

**Cause.** The budget bounded what the values added up to. The database also has a journal, which it lets grow to 64 MB, and keeps evicted values until it compacts them.

**Fix.** The values get nine tenths of the budget less 384 MiB, or half of it if that is more, which it is under 960 MiB. There the folder is measured, and
while a copy of the values still fits they are copied to a new database, and the old one is removed. Writes wait meanwhile, and reads do not. So the same
budget holds fewer results: half as many if it is small, and 71% at 2 GiB. The allowance in a large budget is worked out from the tree's settings, and was not measured.
The folder's layout changes.

**Test.** `the_folder_stays_within_the_budget_and_keeps_its_values_through_a_restart` in `crates/kv/tests/kv/limits.rs`. Seen to fail with the fix switched off. The script and its control hold.

**Still open.** Since values get only half of a small folder, a flood pushes out others' values that the same `reuse_bytes` used to keep. The flood's test had its budget doubled for that.
`a_flood_spares_others_whose_values_take_a_quarter_of_the_folder` is that test with its first budget, and is expected to fail.
Its flood lasts two seconds more: a short one missed the bug in 2 runs of 12, probably by ending before any eviction, and this one showed it in 400 of 400. The other half is the room for the copy, so giving it back would undo the fix.
