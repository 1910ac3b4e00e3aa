# A step lacked `DESTDIR` and other variables, in silence

**Found** by independent testing of builds. It is at de893528 too.

**How it showed.** `DESTDIR=stage kiln ninja install-tools` overwrote the live folder. A script with `${BUILD_NUMBER:-0}` stamped build 0.

**Cause.** Steps on the cluster get a fixed list of variables, and the sandbox cannot see a program ask for another.

**Fix.** All steps but compiles get `DESTDIR`, since installed tools read it. If it is in the sandbox's scratch folder, they run here.
For any other variable, `job/user.rs` searches the command and the project's scripts that the step read, and sends the step back if they use one that is set here.

**What lost.** Sending all variables, or the named ones, would upload tokens. Running every script here would lose the record of what it reads.

**Tests.** cli `a_staged_install_leaves_the_live_folder_alone`, and `ninja/user.rs`.

**Cost.** A script that has a variable of its own, named like one of the user's, runs here for nothing.

**Still open.** A compiled program that reads a variable is not noticed. The known issues have that.
