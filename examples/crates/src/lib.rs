//! Ordinary crates in a task, used as they would be anywhere. Four of them have C or C++ inside.
//!
//!     kiln run examples/crates all

use std::{fs, io::Write, time::Instant};

use anyhow::ensure;
use basis_universal::{BasisTextureFormat, Compressor, CompressorParams, Transcoder};
use kiln::{Blob, Result, Tree};
use rand::seq::SliceRandom;

const SIDE: u32 = 64;

/// Makes one small asset of each kind, in files, and gives the folder.
#[kiln::task(caps(read, write, log, clock))]
async fn all() -> Result<Tree> {
    let began = Instant::now();
    let folder = tempfile::tempdir()?;
    let pixels: Vec<u8> =
        (0..SIDE * SIDE).flat_map(|i| [i as u8, (i / SIDE) as u8, 0, 255]).collect();
    fs::write(folder.path().join("texture.png"), png(&pixels)?)?;
    fs::write(folder.path().join("texture.basis"), basis(&pixels)?)?;
    fs::write(folder.path().join("mesh.indices"), mesh()?)?;
    fs::write(folder.path().join("pixels.zst"), zstd::encode_all(&pixels[..], 19)?)?;
    writeln!(fs::File::create(folder.path().join("id.txt"))?, "{}", uuid::Uuid::new_v4())?;
    println!("made them in {:?}", began.elapsed());
    kiln::fs::store_folder(folder.path())
}

/// Decompresses a file that it is given as a blob.
#[kiln::task(caps(read, write), cache)]
async fn unzstd(packed: Blob) -> Result<Blob> {
    let file = fs::File::open(kiln::fs::mount(&packed)?)?;
    Blob::from_bytes(&zstd::decode_all(file)?)
}

fn png(pixels: &[u8]) -> anyhow::Result<Vec<u8>> {
    let (colour, depth) = (oxipng::ColorType::RGBA, oxipng::BitDepth::Eight);
    let image = oxipng::RawImage::new(SIDE, SIDE, colour, depth, pixels.into())?;
    Ok(image.create_optimized_png(&oxipng::Options::default())?)
}

fn basis(pixels: &[u8]) -> anyhow::Result<Vec<u8>> {
    let mut params = CompressorParams::new();
    params.set_basis_format(BasisTextureFormat::UASTC4x4);
    params.set_print_status_to_stdout(false);
    params.source_image_mut(0).init(pixels, SIDE, SIDE, 4);
    let mut compressor = Compressor::new(1);
    // SAFETY: the parameters are valid, and describe the pixels truly.
    ensure!(unsafe { compressor.init(&params) && compressor.process().is_ok() }, "basisu failed");
    ensure!(Transcoder::new().validate_file_checksums(compressor.basis_file(), true));
    Ok(compressor.basis_file().into())
}

/// A grid's triangles, shuffled, put back in a good order and compressed.
fn mesh() -> anyhow::Result<Vec<u8>> {
    let corners = (0..SIDE * (SIDE - 1)).filter(|corner| corner % SIDE != SIDE - 1);
    let mut triangles: Vec<_> = corners.map(|at| [at, at + 1, at + SIDE]).collect();
    triangles.shuffle(&mut rand::rng());
    let vertex_count = (SIDE * SIDE) as usize;
    let indices = meshopt::optimize_vertex_cache(triangles.as_flattened(), vertex_count);
    Ok(meshopt::encode_index_buffer(&indices, vertex_count)?)
}
