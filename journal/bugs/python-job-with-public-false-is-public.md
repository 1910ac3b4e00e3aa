# A Python job with `public=False` was public

**Found** by independent testing of Python's client.

**How it showed.** A client made by `options(public=True).options(public=False)` submitted public jobs, and another user downloaded a signing key.

**Cause.** `options` appended flags, and `False` and `None` gave no flag, so the earlier one stayed. `no_cache`, `key` and `name` had the same fault.

**Fix.** A client holds its options by name, and the last value wins. So `tag` and `label` no longer add up over two calls, and take a list instead. Kiln cannot tell which earlier jobs were meant to be private, so their owners must delete them.

**Test.** `the_client_and_the_test_host_give_the_same_answers`.
