# An image kept the old bytes of a file that was changed through a mapping

Found by independent testing of `kiln exec`. Another user's program kept a file of an image's folder mapped, and changed it between two commands. Every later command read the old bytes.

**Cause.** Only the first write to a mapped page moves a file's times. A read lease shows that nobody has the file open for writing, but only its owner can take one, and an image's files were excused.

**Fix.** Such a file is flushed before it is read. The kernel then protects its pages again, so the next write moves the times. That does not work in memory, so an image on tmpfs is read whole each time.
To trust no stamp without a lease would have had an ordinary user read all of `/usr` in each capture.

**Test.** `anothers_write_to_an_image_through_a_mapping_is_seen`.

**Cost.** One `fdatasync` for each such file that is read.
