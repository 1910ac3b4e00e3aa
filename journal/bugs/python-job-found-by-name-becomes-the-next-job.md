# A Python job found by name became the next job

**Found** by independent testing of Python's client.

**How it showed.** `old = client.job("nightly")`, a new nightly build, and then `old.cancel()` cancelled the new one.

**Cause.** The `Job` kept the name, and each method looked it up again.

**Fix.** `client.job` asks for the id at once. That costs one run of `kiln`, and an unknown name now raises there, and not at the first use.

**Test.** `the_client_and_the_test_host_give_the_same_answers`.
