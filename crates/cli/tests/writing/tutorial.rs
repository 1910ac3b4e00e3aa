//! Follows `docs/tutorial.md` in one shell, outside the repository, with nothing but `kiln`.
//!
//! In a `console` block, a line that starts with `$ ` is a command. The lines after it must appear
//! in its output in that order, where `…` stands for any text. It must fail if one of them starts
//! with `error`, and succeed otherwise. A block marked `append=FILE` is added to that file.

use std::{env, fs, path::Path};

use crate::{as_a_user, harness::Cluster};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

struct Step {
    command: String,
    expected: Vec<&'static str>,
}

fn steps() -> Vec<Step> {
    let mut steps = Vec::new();
    for block in TUTORIAL.split("```").skip(1).step_by(2) {
        let (kind, body) = block.split_once('\n').unwrap();
        if let Some((_, file)) = kind.split_once("append=") {
            let command = format!("cat >> {file} <<'END'\n{body}END");
            steps.push(Step { command, expected: Vec::new() });
            continue;
        }
        assert_eq!(kind, "console", "every block of the tutorial is run");
        for line in body.lines() {
            match line.strip_prefix("$ ") {
                Some(command) => steps.push(Step { command: command.into(), expected: Vec::new() }),
                None => steps.last_mut().unwrap().expected.push(line),
            }
        }
    }
    steps
}

fn fits(pattern: &str, line: &str) -> bool {
    let Some((first, rest)) = pattern.split_once('…') else { return pattern == line };
    let Some(line) = line.strip_prefix(first) else { return false };
    (0..=line.len()).filter_map(|at| line.get(at..)).any(|tail| fits(rest, tail))
}

#[test]
fn every_command_of_the_tutorial_does_what_it_says() {
    let (steps, cluster, scratch) = (steps(), Cluster::unmade(), tempfile::tempdir().unwrap());
    assert!(steps.len() > 10);
    let record = |(index, step): (usize, &Step)| {
        format!("{{ {}\n}} > $RECORD/{index} 2>&1\necho $? > $RECORD/{index}.code\n", step.command)
    };
    let script: String = steps.iter().enumerate().map(record).collect();
    let kiln_folder = Path::new(env!("CARGO_BIN_EXE_kiln")).parent().unwrap();
    let mut shell = as_a_user("bash");
    shell.args(["-c", &script]).current_dir(&scratch).env("RECORD", scratch.path());
    shell.env("PATH", format!("{}:{}", kiln_folder.display(), env::var("PATH").unwrap()));
    // Where `kiln run` starts its own cluster, so that this one is stopped whatever happens.
    shell.env("XDG_STATE_HOME", cluster.path("")).output().unwrap();

    for (index, Step { command, expected }) in steps.iter().enumerate() {
        let read = |name: String| fs::read_to_string(scratch.path().join(name)).unwrap();
        let (output, code) = (read(index.to_string()), read(format!("{index}.code")));
        let should_fail = expected.iter().any(|line| line.starts_with("error"));
        assert_eq!(code != "0\n", should_fail, "$ {command}\n{output}");
        let mut lines = output.lines();
        for pattern in expected {
            let is_there = lines.any(|line| fits(pattern.trim(), line.trim()));
            assert!(is_there, "expected `{pattern}` from\n$ {command}\n{output}");
        }
    }
}
