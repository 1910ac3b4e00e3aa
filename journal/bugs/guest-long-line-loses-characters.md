# A printed line of over 16 KiB reached the log with characters destroyed

**Found** independently, at bdb6977.

**How it showed.** Of 20,000 characters of three bytes, two became U+FFFD.

**Cause.** The line was cut by bytes, and each piece decoded by itself.

**Fix.** A character that has only begun stays behind for the next piece.

**Test.** `a_long_line_is_cut_only_between_characters` in `crates/wasi/tests/files/limits.rs`. It failed without the fix. The script holds, with its
trigger and without.
