# `-t clean` left modules, and removed too much of a target

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** A source compiled against a module that should have been cleaned. `-t clean TARGET` also removed validations' outputs, and steps' other outputs.

**Cause.** The tools read no dyndep file, and cleaned all that a build of the target would make.

**Fix.** They load the dyndep files that exist, and follow only inputs, as `clean.cc` of Ninja 1.13 does.

**Test.** cli `cleaning_a_target_removes_only_what_it_is_made_from_and_cleaning_all_removes_modules`.

**Cost.** None known.
