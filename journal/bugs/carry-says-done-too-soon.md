# `carry.py` exited 0 with pins and jobs left behind

**Found** by independent testing of the operator's tools, against a real cluster in format 4.

| How it showed | Cause | Fix |
|---|---|---|
| An upload that was pinned for good between two runs still expired in a day. A list from a rehearsal made the real run copy nothing. | A line in the list was taken as proof. | A line only saves the copying. Every run pins each object again, for as long as the old cluster says now, and copies it if that fails. |
| With the holders of finished jobs' records on empty disks, it carried "0 of 0". | The old `kiln jobs` passes over lost records in silence. The script looked for a field that only later releases print. | The listing counts only if the old cluster has no pack short of copies, both before and after it. |
| With a user's credential, it carried only that user's things. | Nothing checked the role. | It first makes a call that only an operator may. |
| A pin lost its label if a job had returned the same object. | The two raced. | Pins are carried after jobs. |
| What was made during the run was left behind (read, not seen). | It listed once. | It lists again at the end, and fails if anything is new or lasts longer. |

**Test.** `tools/test_carry.py`, which covers all but the last row.

**Cost.** A repeated run takes one command for each object. A cluster that has lost a pack for good is carried as far as it can be, but the script never exits 0 for it.
