//! Cooks assets, in a task for each, and packs them.

use futures::future::try_join_all;
use kiln::{Blob, BlobWriter, Content, Context, Result, Tree, process::Command};
use textures::pack::Pack;

/// Cooks a folder of PNG files. Each subfolder is a task, so one with no change is reused whole.
#[kiln::task(caps(spawn, read, write), cache)]
pub async fn textures(folder: Tree) -> Result<Tree> {
    let cooking = folder.entries().await?.into_iter().map(async |entry| -> Result<_> {
        let name = entry.name;
        Ok(match entry.content {
            Content::Folder(inner) => (name, Content::from(textures(inner).await?)),
            Content::File { blob, .. } => {
                let texture = texture::cook(blob).await.context(&name)?;
                (name + ".dds", texture.into())
            }
            link => (name, link),
        })
    });
    Tree::from_paths(try_join_all(cooking).await?)
}

/// Compiles GLSL to SPIR-V.
#[kiln::task(caps(spawn, read, write), cache)]
pub async fn shaders(glslang: Blob, sources: Tree) -> Result<Tree> {
    let mut tool = Command::new(glslang);
    tool.arg0("glslang").args([
        "-V",
        "--auto-map-bindings",
        "--auto-map-locations",
        "-o",
        "/out.spv",
    ]);
    convert(&tool, sources, &[".vert", ".frag", ".comp"], "spv").await
}

/// Optimises and compresses meshes.
#[kiln::task(caps(spawn, read, write), cache)]
pub async fn meshes(gltfpack: Blob, sources: Tree) -> Result<Tree> {
    let mut tool = Command::new(gltfpack);
    tool.arg0("gltfpack").args(["-cc", "-o", "/out.glb", "-i"]);
    convert(&tool, sources, &[".gltf", ".glb", ".obj"], "glb").await
}

/// Runs `tool` on each file that has one of the `endings`. These assets come from test suites, and
/// many are wrong on purpose, so a file that is rejected gives the tool's messages instead.
async fn convert(tool: &Command, sources: Tree, endings: &[&str], kind: &str) -> Result<Tree> {
    let paths = sources.walk().await?.into_iter().map(|entry| entry.name);
    let paths = paths.filter(|path| endings.iter().any(|ending| path.ends_with(ending)));
    let converting = paths.map(async |path| -> Result<_> {
        let output =
            tool.clone().arg(format!("/src/{path}")).mount("/src", sources).output().await?;
        Ok(match output.status.success() {
            true => (format!("{path}.{kind}"), output.files.file(&format!("out.{kind}")).await?),
            false if output.stderr.is_empty() => (format!("{path}.log"), output.stdout),
            false => (format!("{path}.log"), output.stderr),
        })
    });
    Tree::from_paths(try_join_all(converting).await?)
}

/// Streams every file into one tar file.
#[kiln::task(caps(read, write), cache)]
pub async fn package(cooked: Tree) -> Result<Blob> {
    let mut pack = Pack::new(BlobWriter::new()?);
    for entry in cooked.walk().await? {
        if let Content::File { blob, .. } = entry.content {
            pack.add(&entry.name, blob.len(), blob.reader())?;
        }
    }
    pack.finish()?.finish()
}
