# A ccache setting in the command was dropped

**Found by** independent testing of `kiln ninja`.

**How it showed.** With `ccache base_dir=DIR cc`, `__FILE__` was relative under Ninja and absolute under Kiln.

**Cause.** Only ccache's variables and files of settings were checked. Without the launcher, the shell took the setting for a variable.

**Fix.** A compile that gives ccache any setting as an argument stays on the client.

**Cost.** So does one whose setting is harmless.

**Test.** `a_compile_stays_with_a_ccache_that_would_change_it`.
