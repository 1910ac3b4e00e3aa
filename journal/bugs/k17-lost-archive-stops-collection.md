# While one finished job's record is lost, no garbage is collected on any node

**Found** by reading, at bdb6977.

**Still open.** No fix has been tried. [Its script](../../testing/known-bugs/progress/k17-lost-archive-stops-collection) shows it, and gives the likely cause.
