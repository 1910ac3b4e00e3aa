//! Spawns that must be refused.

use kiln::{Blob, Call};

use crate::{data::write_text, echo, nothing};

/// Makes a spawn that is wrong in the named way, and gives its error's code and message.
#[kiln::task(caps(spawn))]
async fn refused(way: String) -> Option<(String, String)> {
    let error = match way.as_str() {
        "oversized_arguments" => echo("x".repeat(100_000)).await.err(),
        "missing_capability" => write_text(String::new()).await.err(),
        "unknown_entrypoint" => Call::<()>::named("missing", &[(); 0]).await.err(),
        "label" => nothing().label("no-such-label").await.err(),
        "memory" => nothing().memory_bytes(1 << 50).await.err(),
        _ => None,
    }?;
    Some((error.kind().code().into(), error.to_string()))
}

/// Spawns from a blob that is not a module, and gives its error's code.
#[kiln::task(caps(spawn, write))]
async fn refused_module() -> kiln::Result<Option<String>> {
    let module = Blob::from_bytes(b"not a module")?;
    Ok(nothing().module(&module).await.err().map(|error| error.kind().code().into()))
}

/// Spawns from the given module, and gives the code of the error, if there is one.
#[kiln::task(caps(spawn))]
async fn spawn_from(module: Blob) -> Option<String> {
    nothing().module(&module).await.err().map(|error| error.kind().code().into())
}
