//! Values that Serde writes alike, passed between tasks.

use std::{collections::HashMap, fmt::Debug, net::Ipv4Addr, path::PathBuf};

use kiln::{Blob, Result, Task};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Source {
    #[default]
    Missing,
    Hidden,
    Pixels(u32),
    Percent(u32),
    File(Blob),
    Icon(Blob),
    Name(String),
    Path(PathBuf),
    Ip(Ipv4Addr),
    Circle {
        sizes: HashMap<String, u8>,
    },
    Square {
        sizes: HashMap<String, u8>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Asset {
    sources: Vec<Source>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum NoEquality {
    Pixels(u32),
    Percent(u32),
}

#[derive(Serialize, Deserialize)]
struct Plain {
    scale: u8,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Pending {
    Size { of: Task<u32> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Paint {
    Flat {
        #[serde(rename(serialize = "colour"))]
        tint: Option<u8>,
    },
}

#[kiln::task]
async fn echo(asset: Asset) -> Result<Asset> {
    Ok(asset)
}

#[kiln::task]
async fn half() -> Result<Option<Box<Source>>> {
    Ok(Some(Box::new(Source::Percent(50))))
}

#[kiln::task]
async fn is_in_pixels(_scale: u8, size: NoEquality) -> Result<bool> {
    Ok(matches!(size, NoEquality::Pixels(_)))
}

#[kiln::task]
async fn size() -> u32 {
    7
}

#[kiln::task(caps(join))]
async fn scaled(plain: Plain, pending: Pending) -> Result<u32> {
    let Pending::Size { of } = pending;
    Ok(u32::from(plain.scale) * of.await?)
}

#[kiln::task]
async fn paint(_paint: Paint) {}

#[track_caller]
fn assert_refused(outcome: Result<impl Debug>, reason: &str) {
    let refusal = outcome.expect_err("it arrived").to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

fn sizes() -> HashMap<String, u8> {
    (0..9).map(|it| (format!("side {it}"), it)).collect()
}

#[kiln::test]
async fn a_variant_does_not_arrive_as_another_that_writes_the_same() -> Result<()> {
    for source in [
        Source::Hidden,
        Source::Percent(50),
        Source::Icon(Blob::from_bytes(b"icon")?),
        Source::Path("it's \"(é".into()),
        Source::Ip(Ipv4Addr::LOCALHOST),
        Source::Square { sizes: sizes() },
    ] {
        let asset = Asset { sources: vec![Source::Pixels(50), source] };
        assert_refused(echo(asset).await, "`asset`: `variants::Asset` would arrive changed");
    }
    assert_refused(half().await, "would arrive changed");
    Ok(())
}

#[kiln::test]
async fn the_first_such_variant_arrives() -> Result<()> {
    let sources = vec![
        Source::Missing,
        Source::Pixels(50),
        Source::File(Blob::from_bytes(b"file")?),
        Source::Name("Percent(50)".into()),
        Source::Circle { sizes: sizes() },
    ];
    assert_eq!(echo(Asset { sources: sources.clone() }).await?.sources, sources);
    Ok(())
}

#[kiln::test]
async fn only_the_argument_that_serde_chooses_for_must_have_equality() -> Result<()> {
    let advice = "add `#[derive(PartialEq)]`";
    assert_refused(is_in_pixels(1, NoEquality::Pixels(50)).await, advice);
    assert_eq!(scaled(Plain { scale: 3 }, Pending::Size { of: kiln::spawn(size()) }).await?, 21);
    Ok(())
}

#[kiln::test]
async fn a_buffered_field_that_is_written_under_another_name_is_refused() -> Result<()> {
    assert_refused(paint(Paint::Flat { tint: Some(1) }).await, "would arrive changed");
    paint(Paint::Flat { tint: None }).await
}

#[kiln::test]
async fn a_child_that_was_passed_on_can_still_be_joined_after_a_timer() -> Result<()> {
    let child = kiln::spawn(size());
    let other = kiln::spawn(scaled(Plain { scale: 3 }, Pending::Size { of: child.clone() }));
    kiln::time::timer(std::time::Duration::from_millis(1)).await;
    assert_eq!((child.await?, other.await?), (7, 21));
    Ok(())
}
