//! Values that Serde writes alike, passed between tasks.

use std::{collections::HashMap, fmt::Debug, net::Ipv4Addr, path::PathBuf};

use kiln::{Blob, Result};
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
    #[serde(skip)]
    cached: Source,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum NoDebug {
    Pixels(u32),
    Percent(u32),
}

#[derive(Debug, Serialize, Deserialize)]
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
async fn is_in_pixels(_scale: u8, size: NoDebug) -> Result<bool> {
    Ok(matches!(size, NoDebug::Pixels(_)))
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
    for (source, sent, read) in [
        (Source::Hidden, "Hidden", "Missing"),
        (Source::Percent(50), "Percent", "Pixels"),
        (Source::Icon(Blob::from_bytes(b"icon")?), "Icon", "File"),
        (Source::Path("it's \"(é".into()), "Path", "Name"),
        (Source::Ip(Ipv4Addr::LOCALHOST), "Ip", "Name"),
        (Source::Square { sizes: sizes() }, "Square", "Circle"),
    ] {
        let asset = Asset { sources: vec![Source::Pixels(50), source], cached: Source::Missing };
        assert_refused(echo(asset).await, &format!("`{sent}` would arrive changed, as `{read}`"));
    }
    assert_refused(half().await, "`Percent` would arrive changed");
    assert_refused(is_in_pixels(1, NoDebug::Percent(50)).await, "would arrive changed");
    Ok(())
}

#[kiln::test]
async fn the_first_such_variant_arrives_beside_a_skipped_field() -> Result<()> {
    let sources = vec![
        Source::Missing,
        Source::Pixels(50),
        Source::File(Blob::from_bytes(b"file")?),
        Source::Name("Percent(50)".into()),
        Source::Circle { sizes: sizes() },
    ];
    for cached in [Source::Hidden, Source::Percent(50), Source::Name("a".repeat(50 << 20))] {
        assert_eq!(echo(Asset { sources: sources.clone(), cached }).await?.sources, sources);
    }
    assert!(is_in_pixels(1, NoDebug::Pixels(50)).await?);
    Ok(())
}

#[kiln::test]
async fn a_buffered_field_that_is_written_under_another_name_is_refused() -> Result<()> {
    assert_refused(paint(Paint::Flat { tint: Some(1) }).await, "only as `tint`");
    paint(Paint::Flat { tint: None }).await
}
