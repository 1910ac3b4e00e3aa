# `kiln ninja` uploaded a key with an ordinary name

Found by independent testing of `kiln ninja`. `deploy_key`, of mode 600, was on a node's disk after a build in which no step read it. A capture took a key under `/usr/local` too.

**Cause.** Secrets were known only by their names.

**Fix.** A small file that holds a private key is private, in builds and in captures. In builds, so is what only its owner may read, where that stands out. [The design](../ninja-secrets.md).

**Test.** `a_secret_with_an_ordinary_name_is_known_by_its_mode_or_its_contents`, and `programs_and_headers_are_taken_and_secrets_are_not`.

**Cost.** Each scan opens the files of up to 32 KiB that are not code. A source of mode 600 among open ones is compiled on the client, with a warning.
