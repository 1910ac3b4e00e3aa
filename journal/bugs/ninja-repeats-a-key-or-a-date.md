# `kiln ninja` gave a step an earlier build's key or date

Found by reading, after the same bug of `kiln exec`. A step that read `/dev/urandom` left the same bytes after a clean, and in another checkout.

**Cause.** Every step that succeeded was reused.

**Fix.** Only a step of known programs that names no device is.

**Test.** `a_step_that_may_draw_random_bytes_is_not_given_an_earlier_builds`.

**Cost.** Generators run in every fresh build folder.
