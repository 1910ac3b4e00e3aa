# A pin that had been removed came back when a cut healed

**Found** independently, at bdb6977.

**How it showed.** With one link cut for 12 s, a few of 90 objects that were pinned and unpinned were listed again, with no expiry.

**Cause.** A node went on retrying `Pin` after its client had succeeded elsewhere, and the catalog could not tell that it was older than the unpin.

**Fix.** A pin carries [the version that its client saw](record-late-unpin-removes-new-pin.md), and is refused if the object has been unpinned since. One that
saw less than the pin that is there may extend it, but replaces neither its label nor its pack. A node now gives a pin up when its caller hangs up.

**Test.** `a_late_pin_undoes_neither_an_unpin_nor_a_later_label` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.
The script and its control now hold.
