//! Turns a module and the words after it into a job.

use std::path::Path;

use anyhow::{Context, Result};
use kiln_client::{Client, Error, Job, json};
use kiln_sandbox::{MAX_MODULE_BYTES, Sandbox};
use kiln_types::{Handle, Kind, Manifest, Param, Refusal};
use serde_json::Value;

use crate::objects::upload;

pub async fn job(client: &Client, module: &str, entrypoint: &str, words: &[String]) -> Result<Job> {
    let (module, manifest) = load(client, module).await?;
    let params = &manifest.entrypoint(entrypoint).map_err(Error::from)?.params;
    let mut args = Vec::new();
    for (index, word) in words.iter().enumerate() {
        args.push(value(client, params.get(index), word).await?);
    }
    Ok(Job::with_payload(module, entrypoint, json::encode_args(params, &args)?))
}

/// Reads the manifest of `module`, which is a handle or a file. A file is stored too.
async fn load(client: &Client, module: &str) -> Result<(Handle, Manifest)> {
    let Ok(handle) = module.parse::<Handle>() else {
        let unreadable =
            || format!("cannot read the module {module}; name a .wasm file or a handle");
        check_size(std::fs::metadata(module).with_context(unreadable)?.len())?;
        let wasm = std::fs::read(module).with_context(unreadable)?;
        let manifest = Sandbox::inspect(&wasm).map_err(Error::from)?;
        return Ok((client.put_bytes(wasm).await?.handle(), manifest));
    };
    if handle.kind != Kind::Blob {
        return Err(Error::WrongKind(handle).into());
    }
    check_size(handle.len_bytes)?;
    let wasm = client.read(&client.resolve(handle).await?).await?;
    Ok((handle, Sandbox::inspect(&wasm).map_err(Error::from)?))
}

fn check_size(len_bytes: u64) -> Result<(), Error> {
    let reason = format!("it takes {len_bytes} bytes and the limit is {MAX_MODULE_BYTES}");
    if len_bytes <= MAX_MODULE_BYTES { Ok(()) } else { Err(Refusal::BadModule { reason }.into()) }
}

/// A word is JSON if it parses, and otherwise a string, so that handles and names need no quotes.
async fn value(client: &Client, param: Option<&Param>, word: &str) -> Result<Value> {
    let parsed = serde_json::from_str::<Value>(word);
    let is_path = || word.parse::<Handle>().is_err() && Path::new(word).exists();
    Ok(match param.map(|param| json::split_shape(&param.shape)) {
        Some(("Blob" | "Tree", "")) if is_path() => {
            upload(client, word.as_ref()).await?.object.handle.to_string().into()
        }
        Some(("String", _)) => parsed.ok().filter(Value::is_string).unwrap_or(word.into()),
        _ => parsed.unwrap_or(word.into()),
    })
}
