# A write-protected file was replaced

**Found** by independent testing of how results are written, at de893528.

**How it showed.** A step that rewrites a file only if it is writable rewrote one of mode 444.

**Cause.** A rename needs no right to write the file.

**Fix.** The writer refuses to change a file that the user may not write. The step runs on this machine, and `exec` fails. See [the design](../one-writer.md).

**Test.** A script of that testing, which runs as another user. CI has none.

**Cost.** `exec` also refuses `sed -i` on such a file.
