# `__TIMESTAMP__` gave a made-up date

**Found** by reading the code.

**How it showed.** It was not seen in use.

**Cause.** Compiles see times that derive from files' bytes.

**Fix.** A step whose command, or a text that it read, has that name runs again with real times, and gets them from then on. A command that defines the macro itself is left alone.

**Test.** cli `a_compile_of_the_timestamp_macro_sees_the_real_time`.

**Cost.** The client reads each source and header once in a job. Such a compile is not shared between checkouts.
