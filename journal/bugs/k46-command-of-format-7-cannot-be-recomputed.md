# A job of format 7 failed if it lost a command's result that had a file's time in it

**Found** by reading [the conversion from format 7](../formats.md). It was never seen.

**Cause.** Format 7 dated every file 2000-01-01. [Times now derive from paths and bytes](../file-times.md), so a recomputation gives a different result.

**Fix.** [Fresh starts](../fresh-starts.md) cured it, as they did for any task that does not repeat itself. It stayed among the known issues only because nobody had tried it.

**Test.** `testing/known-bugs/fixed/command-of-format-7-cannot-be-recomputed` at a632d0b4 upgrades a live job from b2310fb, and empties both holders of such a result. The recomputation fails, the parent starts afresh, and the job succeeds.
The script was written to be expected to fail, and held. It was not run on a release from before fresh starts. It needs the program of b2310fb.

**Cost.** The parent and its children run again.
