# Clusters in formats 2 and 4

Those formats came before any release. Each has its own ledger, catalog and packs, so opening one in place would need two more frozen state machines.
`tools/carry.py` instead drives the old binary, which is the only program that certainly reads them, through commands that all three share.

- An object is fetched, put and pinned. An equal handle proves that it is whole; if the handle differs, the script reads the copy back and compares.
  Against real builds of d42fcdc and bdb6977, none of the 6 and 7 handles in `tools/test_carry.py` changed, trees included.
- A finished job becomes a pinned folder, with its outcome, tasks and log, and a pin for each object that its join gave. Making `kiln join` know the old id would
  need a command that writes a job into the ledger without running it, which any operator could then use to forge a result.
- Both old releases print "cannot read its log" and exit 0, so the script looks for that.
- The first version also fetched the handle of a root's own log, which neither old `kiln get` finds. So every job whose root had logged was left behind for good.
  The test's root logged nothing. This was found independently, and the log's text is in the job's folder anyway.

CI runs the test with today's binary on both sides, since building the two old ones takes about five minutes. Run it with them after changing the script.
