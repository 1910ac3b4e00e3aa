# A put called a large farm full although its new nodes were empty
**Found** independently. Its script showed it at 17a8669.

**How it showed.** With 150 full nodes and three empty ones, a third to two thirds of the uploads were refused.

**Cause.** A shipment gave up after 48 refusals, and nothing said which nodes had room.

**Fix.** After meeting full nodes in a cluster of over 48, a shipment asks one node, the same for everyone, which have most room (`FindRoom`), and tries those first. That node asks all the others, at most every 5 s. It adds a call to the wire protocol. Its cost on thousands of nodes was not measured.

**Test.** `a_put_finds_the_few_nodes_that_have_room_in_a_large_cluster` in `crates/store/tests/store/quotas.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
