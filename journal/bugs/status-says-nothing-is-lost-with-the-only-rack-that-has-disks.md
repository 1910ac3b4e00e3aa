# `kiln status` said that losing a rack loses nothing, while only that rack had disks

**Found** by independent testing of racks.

**How it showed.** The second rack's nodes had `disk_bytes = 0`. The status was `healthy`. The first rack was lost, and every pinned file with it.

**Cause.** Writers counted only racks with disks, and the status looked only at replicas.

**Fix.** [A named rack counts without disks](../one-rule-for-durability.md). Commands refuse the layout, writes fail in it, and the status says why. It says "loses nothing" only of a healthy farm.

**Test.** `a_second_rack_without_disks_stops_writes_and_the_status_says_why`, and `a_rack_without_disks_stops_writes_but_not_repair`.
