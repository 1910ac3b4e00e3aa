# The test that wipes two disks at a time sometimes lost nothing

`jobs_under_load_end_rightly_while_two_disks_at_a_time_are_wiped` failed in CI on its own guard: after five rounds of four wipes, no result had been computed again.

The test took that for chance, but it was timing. Its four jobs each wait one second between writing and reading, so they keep in step. A wipe came once three new jobs had begun,
which is when the old jobs had read everything and the new ones had written nothing. Printing the counts showed it: most wipes came at the likes of 7 jobs begun and 400 writes, or 11 and 800.

Each wipe now also waits for 200 new writes. Before, two of four runs lost something in their first round, and the others took three and four. After, six of six did. The guard and the checks of the answers are unchanged.
