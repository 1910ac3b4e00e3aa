//! Tasks for tests: one for each host call, and one for each way of misbehaving.

mod borrowing;
mod clocks;
mod data;
mod embedded;
mod greedy;
mod hostile;
mod interpret;
mod memory;
mod nesting;
mod order;
mod program;
mod raw;
mod refusals;
mod restarts;
mod reuse;
mod rules;
mod taint;
mod watching;

use kiln::Result;
use serde::{Deserialize, Serialize};

#[kiln::task]
async fn nothing() {}

#[kiln::task]
async fn add(a: u64, b: u64) -> u64 {
    a + b
}

#[kiln::task]
async fn echo(text: String) -> String {
    text
}

mod scene {
    /// This has nothing to do with the SDK's.
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Tree {
        pub height: u64,
    }

    pub type Image = kiln::Blob;
    pub type Title = String;
}

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(tag = "kind")]
enum Buffered {
    Note { text: Untyped },
}

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(untagged)]
enum Untyped {
    Text(String),
    Other(std::collections::BTreeMap<String, u32>),
}

#[kiln::task]
async fn buffered(value: Buffered) -> Option<String> {
    if let Buffered::Note { text: Untyped::Text(text) } = value { Some(text) } else { None }
}

/// Prints without the capability, and fails.
#[kiln::task]
async fn mutter() -> Result<()> {
    println!("unheard");
    kiln::bail!("no")
}

#[kiln::task]
async fn misspelt(tree: scene::Tree, images: Vec<scene::Image>, title: scene::Title) -> String {
    format!("{} {} {title}", tree.height, images[0].len())
}

#[derive(Serialize, Deserialize)]
struct Point {
    x: i32,
    y: i32,
}

#[kiln::task]
async fn flip(Point { x, y }: Point) -> Point {
    Point { x: y, y: x }
}

/// `?` on an ordinary error.
#[kiln::task]
async fn parse(text: String) -> Result<i64> {
    Ok(text.parse()?)
}

#[kiln::task]
async fn fail(message: String) -> Result<()> {
    kiln::bail!("{message}")
}

#[kiln::task(caps(log))]
async fn say(lines: Vec<String>) {
    lines.iter().for_each(|line| kiln::log!("{line}"));
}

/// Prints a line, begins another, and sleeps for an hour.
#[kiln::task(caps(log, clock))]
async fn stop_in_mid_line() {
    print!("whole\nbegun");
    _ = std::io::Write::flush(&mut std::io::stdout());
    eprintln!("ready");
    std::thread::sleep(std::time::Duration::from_secs(3600));
}

/// The result of [`nan_bits`] on a node with `label`.
#[kiln::task(caps(spawn), cache)]
async fn nan_bits_on(label: String) -> kiln::Result<u32> {
    nan_bits(0.0).label(&label).await
}

/// The bits of a NaN that the processor made.
#[kiln::task(cache)]
async fn nan_bits(zero: f32) -> u32 {
    (zero / std::hint::black_box(zero)).to_bits()
}

/// Declares every setting.
#[kiln::task(name = "declared", caps(read), grants(log), cache, retries = 2, memory = "64 MiB")]
async fn declared_elsewhere(_sizes: Vec<(u32, String)>) {}
