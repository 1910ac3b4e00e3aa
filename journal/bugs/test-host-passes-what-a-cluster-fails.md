# Python's test host passed what a cluster fails

**Found** by independent testing of `kiln.testing`.

**How it showed.** A task caught a missing capability under `gather(return_exceptions=True)`. Of two outputs with one name, the host kept the one that ended last, and a cluster the one that was spawned last.

**Cause.** Nothing remembered a denial, and outputs were merged as tasks ended, with those of failed tries.

**Fix.** A denial fails its try, caught or not. Outputs are chosen at the end by the ledger's rule, from each task's last try.

**Test.** `the_client_and_the_test_host_give_the_same_answers`.
