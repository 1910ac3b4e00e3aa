//! `cargo xtask test` runs this early and with a long limit, so that the tests of Python tasks find
//! the interpreter built.

use std::fs;

#[test]
fn building_the_interpreter_again_gives_the_same_bytes() {
    let cached = fs::read(kiln_python::interpreter().unwrap()).unwrap();
    // Results are reused only under one module's handle, so users must all build the same one.
    assert!(kiln_python::build_interpreter().unwrap() == cached);
}
