# An SDK that was swapped during a build left a stale output for good

**Found** by independent testing of how results are written, at de893528.

**How it showed.** Later builds had no work to do.

**Cause.** What a step had read in the image was taken from the disk, after the swap.

**Fix.** A file or a folder of a capture that has changed since the capture began is remembered as lost, so its readers are stale. See [the design](../one-writer.md).

**Test.** A script of that testing, which needs a mount namespace. CI tests only the comparison of times, in `crates/build/src/shown/capture.rs`.

**Cost.** Installing software during a build makes more steps stale than it need.
