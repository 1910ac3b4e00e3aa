//! Runs nextest, and reads from its JUnit report how each test fared.

use std::{collections::BTreeMap, fs};

use crate::{Result, cargo, root, step::run, tools};

/// A longer message is cut. The whole of a failed test's output is shown as it fails.
const MAX_MESSAGE_LINES: usize = 12;

/// All the runs of one test.
#[derive(Debug, Default, PartialEq)]
struct Runs {
    count: usize,
    /// The message of each run that failed.
    failures: Vec<String>,
}

/// `cargo xtask repeat`. `flags` go to nextest, and choose the tests.
pub fn repeat(count: &str, flags: &[&str]) -> Result {
    tools::set_up_python()?;
    tools::set_up_nextest()?;
    tools::set_up_generators()?;
    test("default", &[&["--stress-count", count], flags].concat())
}

/// Runs the tests of a profile in `.config/nextest.toml`. The error has each failed test's message.
///
/// The report decides as well as the exit code, since with `--stress-count` nextest 0.9.143 exits
/// with 0 whenever the last repeat has passed.
pub fn test(profile: &str, flags: &[&str]) -> Result {
    let path = root().join("target/nextest").join(profile).join("junit.xml");
    _ = fs::remove_file(&path);
    let ran = run(cargo(&format!("nextest run --workspace --profile={profile}")).args(flags));
    match fs::read_to_string(&path) {
        Ok(report) => verdict(&read_report(&report)?).and(ran),
        Err(error) => ran.and(Err(format!("{}: {error}", path.display()))),
    }
}

/// Gives each test's runs, by its name.
fn read_report(xml: &str) -> std::result::Result<BTreeMap<String, Runs>, String> {
    let report = roxmltree::Document::parse(xml).map_err(|it| format!("nextest's report: {it}"))?;
    let mut tests = BTreeMap::<_, Runs>::new();
    for case in report.descendants().filter(|it| it.has_tag_name("testcase")) {
        let [binary, name] = ["classname", "name"].map(|it| case.attribute(it).unwrap_or_default());
        let runs = tests.entry(format!("{binary} {name}")).or_default();
        runs.count += 1;
        let failure =
            case.children().find(|it| matches!(it.tag_name().name(), "failure" | "error"));
        // A test that was killed has no text, and its type says why.
        let text = failure.map(|it| it.text().or(it.attribute("type")).unwrap_or_default());
        runs.failures.extend(text.map(message));
    }
    Ok(tests)
}

/// A panic's message without its backtrace, and indented.
fn message(text: &str) -> String {
    let lines = text.lines().take_while(|line| !line.starts_with("stack backtrace:"));
    lines.take(MAX_MESSAGE_LINES).map(|line| format!("\n    {line:.1000}")).collect()
}

fn verdict(tests: &BTreeMap<String, Runs>) -> Result {
    let run_count: usize = tests.values().map(|runs| runs.count).sum();
    let failure_count: usize = tests.values().map(|runs| runs.failures.len()).sum();
    let total = format!("{failure_count} of {run_count} runs of {} tests failed", tests.len());
    if failure_count == 0 {
        eprintln!("xtask: {total}");
        return Ok(());
    }
    let failed = tests.iter().filter(|(_, runs)| !runs.failures.is_empty());
    let described = failed.map(|(name, Runs { count, failures })| {
        format!("{name} failed {} of {count}:{}\n", failures.len(), failures.concat())
    });
    Err(described.chain([total]).collect())
}

#[test]
fn a_failure_counts_although_a_later_repeat_passed() {
    let report = r#"<testsuites>
        <testsuite name="crate@stress-0">
            <testcase name="racy" classname="crate"><failure type="exit code 101">left: 1
stack backtrace:
   0: main</failure></testcase>
            <testcase name="hung" classname="crate"><failure type="test timeout"/></testcase>
            <testcase name="sound" classname="crate"/>
        </testsuite>
        <testsuite name="crate@stress-1"><testcase name="racy" classname="crate"/></testsuite>
    </testsuites>"#;
    let expected = "crate hung failed 1 of 1:\n    test timeout\n\
        crate racy failed 1 of 2:\n    left: 1\n\
        2 of 4 runs of 3 tests failed";
    assert_eq!(verdict(&read_report(report).unwrap()), Err(expected.into()));
}
