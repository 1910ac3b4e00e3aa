# A last write that had turned to zeros let a forced recovery lose a commit without asking

**Found** by reading [the design](../membership.md#forcing). It was not seen on real processes.

**Cause.** Logs are padded with zeros, and a power cut can take the seal. So a zeroed frame looked like no frame.

**Fix.** [Each frame is fsynced with an end mark](../a-disk-of-any-age.md#a-last-write-of-zeros).

**Test.** `a_last_write_that_has_turned_to_zeros_is_missed_though_a_power_loss_took_its_seal`.
