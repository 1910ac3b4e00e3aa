# Every compile failed if Meson had found sccache

**Found** by independent testing of `kiln ninja`.

**How it showed.** Each said `Address family not supported by protocol`.

**Cause.** Meson puts sccache before the compiler, and sccache needs a socket to its server.

**Fix.** The cluster runs a known command without a leading `sccache`, `distcc` or `icecc`, unless that is a script. Any other use of them opens a socket, and so runs on the user's machine.

**Test.** cli `a_compile_behind_sccache_runs_on_the_cluster_and_is_reused`, with a mock of sccache.

**Cost.** sccache's own cache is not filled.
