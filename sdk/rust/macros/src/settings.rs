//! Reads what is inside `#[kiln::task(..)]` into the entrypoint's line of the manifest.

use proc_macro2::TokenStream;
use serde_json::{Map, Value};
use syn::{Error, Lit, LitInt, LitStr, Result, Token, meta::ParseNestedMeta, parse::Parser};

const CAPS: [&str; 8] = ["spawn", "join", "read", "write", "publish", "log", "clock", "native"];
/// The sandbox's own limit.
const MAX_MEMORY_BYTES: u64 = 4 << 30;
const SIZE_UNITS: [(&str, u64); 4] =
    [("B", 1), ("KiB", 1 << 10), ("MiB", 1 << 20), ("GiB", 1 << 30)];
const TIME_UNITS: [(&str, u64); 4] = [("ms", 1), ("s", 1000), ("m", 60_000), ("h", 3_600_000)];

pub(crate) fn parse(tokens: TokenStream) -> Result<Map<String, Value>> {
    let mut settings = Map::new();
    let parser = syn::meta::parser(|meta| {
        let (key, value) = setting(&meta)?;
        match settings.insert(key.into(), value) {
            Some(_) => Err(meta.error("this is set twice")),
            None => Ok(()),
        }
    });
    parser.parse2(tokens.clone())?;
    let publishes = |key| {
        settings
            .get(key)
            .and_then(Value::as_array)
            .is_some_and(|caps| caps.contains(&"publish".into()))
    };
    if settings.contains_key("cache") && (publishes("caps") || publishes("grants")) {
        let message =
            "a task marked `cache` may be skipped, so it cannot publish; drop one of them";
        return Err(Error::new_spanned(tokens, message));
    }
    Ok(settings)
}

fn setting(meta: &ParseNestedMeta) -> Result<(&'static str, Value)> {
    let like = |example: &str| meta.error(format!("write this setting like `{example}`"));
    let count = || meta.value()?.parse::<LitInt>()?.base10_parse::<u32>();
    let text = || Ok::<_, Error>(meta.value()?.parse::<LitStr>()?.value());
    Ok(match word(meta).as_str() {
        word @ ("caps" | "grants") if !meta.input.peek(syn::token::Paren) => {
            return Err(like(&format!("{word}(read, write)")));
        }
        "caps" => ("caps", caps(meta)?),
        "grants" => ("grants", caps(meta)?),
        "cache" if meta.input.is_empty() || meta.input.peek(Token![,]) => ("cache", true.into()),
        "cache" => return Err(meta.error("`cache` takes no value; leave it out to turn it off")),
        "retries" => ("retries", count().map_err(|_| like("retries = 2"))?.into()),
        "children" => ("live_children", count().map_err(|_| like("children = 100"))?.into()),
        "memory" => ("memory_bytes", memory_bytes(meta)?.into()),
        "logs" => ("log_bytes", quantity(meta, &SIZE_UNITS)?.into()),
        "writes" => ("write_bytes", quantity(meta, &SIZE_UNITS)?.into()),
        "time" => ("time_ms", quantity(meta, &TIME_UNITS)?.into()),
        "labels" => ("labels", labels(meta).map_err(|_| like("labels(\"gpu\")"))?),
        "name" => ("name", text().map_err(|_| like("name = \"other\""))?.into()),
        _ => {
            return Err(meta.error(
                "unknown setting; use `caps(..)`, `grants(..)`, `cache`, `retries`, `memory`, \
                 `time`, `logs`, `writes`, `children`, `labels(..)` or `name`",
            ));
        }
    })
}

fn word(meta: &ParseNestedMeta) -> String {
    meta.path.get_ident().map(ToString::to_string).unwrap_or_default()
}

fn caps(meta: &ParseNestedMeta) -> Result<Value> {
    let inside;
    syn::parenthesized!(inside in meta.input);
    let names = inside.parse_terminated(<syn::Ident as syn::parse::Parse>::parse, Token![,])?;
    let known = |name: &syn::Ident| match CAPS.iter().find(|cap| name == cap) {
        Some(&cap) => Ok(Value::from(cap)),
        None => {
            Err(Error::new(name.span(), format!("unknown capability; use: {}", CAPS.join(", "))))
        }
    };
    names.iter().map(known).collect()
}

fn labels(meta: &ParseNestedMeta) -> Result<Value> {
    let inside;
    syn::parenthesized!(inside in meta.input);
    let labels = inside.parse_terminated(<LitStr as syn::parse::Parse>::parse, Token![,])?;
    Ok(labels.iter().map(LitStr::value).collect())
}

fn memory_bytes(meta: &ParseNestedMeta) -> Result<u64> {
    match quantity(meta, &SIZE_UNITS)? {
        limit @ ..=MAX_MEMORY_BYTES => Ok(limit),
        _ => Err(meta.error(
            "no task gets over 4 GiB; stream large data with `Blob::reader` and `BlobWriter`, \
             or split the work among several tasks",
        )),
    }
}

/// A string such as `"64 MiB"`, in the smallest of `units`.
fn quantity(meta: &ParseNestedMeta, units: &[(&str, u64)]) -> Result<u64> {
    let literal: Lit = meta.value()?.parse()?;
    let parse = || {
        let Lit::Str(text) = &literal else { return None };
        let text = text.value();
        let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit())?);
        let (_, scale) = units.iter().find(|(name, _)| *name == unit.trim())?;
        number.parse::<u64>().ok()?.checked_mul(*scale)
    };
    parse().ok_or_else(|| {
        let names: Vec<_> = units.iter().map(|(name, _)| *name).collect();
        let (names, example) = (names.join(", "), names[2]);
        let message = format!("expected a whole number and a unit ({names}), like \"5 {example}\"");
        Error::new(literal.span(), message)
    })
}
