# `kiln cluster renew FILE` signed a forged credential

**Found** independently, at bdb6977.

**How it showed.** A user edited the role and generation in her certificate, and had it renewed. She came back as an operator who could not be
revoked.

**Cause.** The authority signed whatever the file claimed. Only a TLS handshake ever checked a signature.

**Fix.** `Authority::verify` checks the file's chain as a handshake does, against the authority's own certificate. Outside `net` there is no other way
to get a `Certified` from a file, and only that can be renewed. A token's pass cannot be renewed, and a node checks its own credential as it starts.

**Test.** `a_credential_that_was_edited_is_neither_renewed_nor_taken_for_a_nodes` in `crates/cli/tests/cluster/strangers/joining.rs`. It failed
without the fix. The script holds, with its trigger and without.
