# `kiln ninja` uploaded what had been made from a secret

Found by independent testing of `kiln ninja`. A copy of `.env` reached the farm if plain Ninja had made it, if a local step had made it without naming `.env`, or once Kiln's cache had been deleted.

**Cause.** Kiln guessed from commands which steps read secrets, and kept its verdicts only in a cache.

**Fix.** inotify says whether a secret is read while local steps run. The derived files are listed in the user's state folder. Ninja's outputs are withheld until Kiln has made them again, and the rest of the build folder is searched for copies. [The design](../ninja-secrets.md).

**Test.** `a_private_file_that_only_this_machine_reached_is_not_sent_although_nothing_names_it`, and `what_is_made_from_a_secret_is_not_sent_after_ninja_or_the_loss_of_the_cache`.

**Cost.** One more walk of the project for each build that scans it, and one for each batch of local steps.
