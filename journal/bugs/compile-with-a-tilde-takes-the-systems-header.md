# A compile with a tilde took the system's header

**Found by** independent testing of the clients.

**How it showed.** `CPATH=~/sdk gcc` searched the sandbox's scratch home. A bare `cd` and `$OLDPWD` did the like.

**Cause.** Only a tilde after a space was noticed.

**Fix.** A tilde that begins a word, a bare `cd`, and any variable that the sandbox sets itself keep a compile here.

**Test.** `a_line_that_a_shell_would_expand_otherwise_on_the_farm_is_noticed`.
