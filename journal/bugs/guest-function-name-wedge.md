# One crafted function name wedged a node's guest threads, past any cancel or limit

**Found** independently, at bdb6977.

**How it showed.** A program of 60 KB that only trapped kept a thread busy for over half an hour.

**Cause.** The demangler bounds its output at 1 MB, and a v0 symbol can make it read all of itself again for each byte of that.

**Fix.** The product of a v0 symbol's length and its printed length is bounded. A longer name is cut short.

**Test.** `a_symbol_that_is_costly_to_print_is_cut_short_at_once` in `crates/sandbox/src/text.rs`. It failed without the fix. The script holds, with
its trigger and without.
