# A job with a vast but repetitive output was restored after a pin that did not fit

**Found by** CI. `neither_a_vast_output_nor_a_full_node_nor_a_pin_that_does_not_fit_stops_the_rest` once reported the job as missing too. Twelve repeats then passed.

**Cause,** by reading, since the test does not print the reason. A restore takes small things first, by their lengths. That output has a vast length and a few kilobytes of records, so it came after the pin that fills the disks, and needed luck to fit.

**Fix.** Whatever has under 4 MiB of distinct records goes with the small things. The walk that finds this out stops at that size.

**Test:** the same one, which fails only by chance without the fix.
