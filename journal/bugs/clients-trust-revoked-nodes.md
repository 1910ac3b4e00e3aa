# Clients were never told of revoked nodes

**Found** by reading.

**How it showed.** A client's handshake accepted a revoked node. One that was still a contact could have posed as a leader, and been sent the user's files.

**Cause.** Only nodes had the list.

**Fix.** A client asks three contacts for the revoked nodes while it connects, and every 30 s (`client/revoked.rs`). It waits for two, so that one revoked contact cannot hide the news. Asking shard 0's leader would not do: the revoked node could claim to be that, and jobs must go on without shard 0.

**Cost.** A command waits for its second contact and not only its first, and for 0.5 s if two of the three are silent. A revoked contact that lies can make a client refuse good nodes.

**Test.** `a_client_does_not_talk_to_a_revoked_node` in `crates/cli/tests/cluster/strangers/doubts.rs`.

**Still open.** A client that reaches no informed contact, as [no process can know what has not reached it](../limits-of-revocation.md).
