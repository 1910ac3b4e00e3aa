# Each spelling of a cluster's path started another web server

**Found** independently, at bdb6977.

**How it showed.** Six submits from six folders left six servers.

**Cause.** A server was found by the paths that named the cluster and the credential.

**Fix.** It is found by the credential itself, and the contacts.

**Test.** `one_process_serves_a_credential_wherever_its_folder_is` in `crates/cli/tests/cluster/web.rs`. It was seen to fail without the fix. The
script and its control now hold.
