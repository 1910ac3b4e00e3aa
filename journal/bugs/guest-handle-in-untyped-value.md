# A handle inside a `serde_json::Value` became another handle when a task passed it on

**Found** independently, at bdb6977.

**How it showed.** A child that read `settings.icon` got the bytes of another blob, and the job succeeded.

**Cause.** The value kept `{"$blob": 0}`, an index into the table that it came with, and was then sent beside another table.

**Fix.** Serde never sees an index now, but the attempt's own id for the object, which the encoder turns into an index again. A handle that came from
a command line reaches an untyped value as its text, and is passed on as the handle. An ordinary map with a reserved key is escaped. A cached task
that is given such text depends on all of that object.

**Test.** `a_handle_in_an_untyped_value_is_passed_on_as_itself` in `sdk/rust/kiln/src/payload/tests.rs`. It failed without the fix. The script holds, with
its trigger and without.
