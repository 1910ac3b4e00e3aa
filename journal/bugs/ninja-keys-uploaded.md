# `kiln ninja` uploaded keys

A source folder went with its `*.pem` and `credentials.json`, since builds had a shorter list of private names than captures. Worse, the list applied only inside a scan:
a declared input such as `~/.ssh/deploy` went alone, unchecked. And a listing that lacked `.env` got no warning, on the theory that patterns pass over hidden names. `cp -r` does not.

**Fix.** Builds use the capture's list, for single files and the tops of folders too, and a listing that lacks something private gets the warning.

Test data has the same names. A `.pem` file whose blocks are all public is sent. For keys, `--dir` on a folder inside the project adds those below it: that folder is sent anyway, so the option can mean nothing else.
Adding a `--dir` makes the steps stale that had listed less.

**Not chosen.** Running a step that failed for want of a key on the client would always build, but its output, which may hold the key, would go with the build folder.
Sending what Git tracks fails for tarballs, and trusts that nobody commits a key.

Such a step now does run on the client, and [what it writes is withheld](../ninja-unsent.md#what-the-step-then-makes).

## Still open

A secret under an ordinary name is sent.
