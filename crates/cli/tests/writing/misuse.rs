//! What the real compiler says about each mistake in `mistakes.rs.txt`.

use std::fs;

use serde_json::Value;

use crate::{as_a_user, succeed};

/// A line that ends in `//~ TEXT` must get an error that says TEXT. No other line may get one.
const MISTAKES: &str = include_str!("mistakes.rs.txt");

#[test]
fn each_mistake_gets_an_error_on_its_own_line_that_says_what_to_change() {
    let scratch = tempfile::tempdir().unwrap();
    let project = scratch.path().join("mistakes");
    succeed(as_a_user(env!("CARGO_BIN_EXE_kiln")).arg("new").arg(&project));
    fs::write(project.join("src/lib.rs"), MISTAKES).unwrap();
    let mut check = as_a_user("cargo");
    let output =
        check.current_dir(project).args(["check", "--message-format=json"]).output().unwrap();
    let errors: Vec<_> =
        String::from_utf8(output.stdout).unwrap().lines().filter_map(error).collect();
    assert!(!errors.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));

    for (line, number) in MISTAKES.lines().zip(1..) {
        let here = errors.iter().filter(|(at, _)| *at == number);
        let said: String = here.map(|(_, text)| text.as_str()).collect();
        match line.split_once("//~ ") {
            Some((_, advice)) => assert!(said.contains(advice), "{line}\n{said}"),
            None => assert!(said.is_empty(), "{line}\n{said}"),
        }
    }
}

/// An error's line, and its text without the quoted source, which has the expected text in it.
fn error(message: &str) -> Option<(u64, String)> {
    let message = &serde_json::from_str::<Value>(message).ok()?["message"];
    let span = message["spans"].as_array()?.iter().find(|span| span["is_primary"] == true)?;
    let lines = message["rendered"].as_str()?.split_inclusive('\n');
    let text = lines.filter(|line| !line.contains("//~")).collect();
    (message["level"] == "error").then_some((span["line_start"].as_u64()?, text))
}
