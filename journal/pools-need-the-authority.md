# A pool needs the authority

**Problem.** [Pools](pools.md) let any operator's key certify nodes, so [an operator could act as a node](bugs/operator-makes-a-node-unaudited.md), which earlier releases had ruled out.
The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Shard 0 refuses a token unless the caller shows the authority's key | An operator can sign a node's certificate without asking shard 0. The check has to be in the handshake. |
| The authority allows certain operators to make pools | Each of them could still make nodes that are neither counted nor audited. |
| Go on accepting pools that exist at the upgrade | Their operators could go on making nodes. |
| The authority certifies the pool's key directly | The previous release reads such a chain as an invitation's, so no pool could work during an upgrade. Nor would the pool end with its operator. |
| **The authority certifies a throwaway key in the operator's name, with a mark, and that key certifies the pool's** | Chosen. |

The chain keeps its shape, and the previous release ignores the mark. The plan was that a farm would replace its pools' nodes first. Independent testing showed that it cannot, since an old leader does not answer the new `add-pool`. So pools have no nodes from the replicas' upgrade until they have new tokens.
