# An attribute that ended in a line break cut a layer's long name

**Found** by independent testing of commands.

**How it showed.** The imported file had only the first 100 bytes of its name.

**Cause.** The `tar` crate splits PAX records at line breaks, and takes an empty line for their end.

**Fix.** `import/records.rs` reads the headers again, by the records' lengths. A size that the crate missed is refused, since it would have read the data wrongly.

**Test.** `an_attribute_with_line_breaks_hides_no_other_record`.
