# `carry.py` failed on a healthy cluster

**Found** by CI. [An earlier fix](carry-says-done-too-soon.md) caused it.

**How it showed.** On a busy machine, the script carried everything, and then said that the old cluster lacked copies.

**Cause.** It waited 30 s for no pack to be short of copies. That count includes new packs, which can all be read. In a repeat of the test, one stayed in it for 33 s.

**Fix.** It goes by the packs that no node that is up can serve. Formats 2 and 4 report that count too.

**Test.** `tools/test_carry.py`, which also checks that lost packs still fail the run. Like the other tests of real nodes, it no longer runs beside the suite's builds.
