//! A game's release build: the program, and one package of its assets. `fetch.py` lays out the inputs.

mod assets;
mod cpp;
mod native;

use futures::try_join;
use kiln::{Blob, Result, Tree, spawn};

/// Builds everything, and publishes `scummvm.wasm` and `assets.tar`.
#[kiln::task(caps(spawn, read, write, publish))]
async fn release(checkout: Tree) -> Result<()> {
    let clang = checkout.folder("clang").await?;
    let program = async |name: &str| -> Result<Blob> {
        spawn(cpp::program(clang, checkout.folder(&format!("programs/{name}")).await?)).await
    };
    let assets = checkout.folder("assets").await?;
    let game = async { kiln::publish("scummvm.wasm", &program("scummvm").await?) };

    // The tools for shaders and meshes are built here too, and run as soon as they are linked.
    let shaders =
        async { assets::shaders(program("glslang").await?, assets.folder("shaders").await?).await };
    let meshes =
        async { assets::meshes(program("gltfpack").await?, assets.folder("meshes").await?).await };
    let textures = async { assets::textures(assets.folder("textures").await?).await };
    let package = async {
        let (shaders, meshes, textures) = try_join!(shaders, meshes, textures)?;
        let data = assets.folder("data").await?;
        let cooked =
            [("data", data), ("meshes", meshes), ("shaders", shaders), ("textures", textures)];
        kiln::publish("assets.tar", &assets::package(Tree::from_paths(cooked)?).await?)
    };
    try_join!(game, package)?;
    Ok(())
}
