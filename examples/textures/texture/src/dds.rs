//! Turns a PNG file into a DDS file: every mipmap, compressed in blocks that a GPU reads directly.

use ddsfile::{AlphaMode, D3D10ResourceDimension, Dds, DxgiFormat, NewDxgiParams};
use image::{ImageFormat, RgbaImage, imageops};
use kiln::Result;
use texpresso::{Format, Params};

/// An opaque image becomes BC1, at half a byte a pixel. Any other becomes BC3, at one byte.
pub fn from_png(png: &[u8]) -> Result<Vec<u8>> {
    let image = image::load_from_memory_with_format(png, ImageFormat::Png)?.into_rgba8();
    let (width, height) = image.dimensions();
    let (format, dxgi_format) = match image.pixels().all(|pixel| pixel[3] == u8::MAX) {
        true => (Format::Bc1, DxgiFormat::BC1_UNorm_sRGB),
        false => (Format::Bc3, DxgiFormat::BC3_UNorm_sRGB),
    };
    let mipmaps = std::iter::successors(Some(image), halved);
    let levels: Vec<_> = mipmaps.map(|mipmap| compress(&mipmap, format)).collect();
    let mut dds = Dds::new_dxgi(NewDxgiParams {
        width,
        height,
        depth: None,
        format: dxgi_format,
        mipmap_levels: Some(levels.len() as u32),
        array_layers: None,
        caps2: None,
        is_cubemap: false,
        resource_dimension: D3D10ResourceDimension::Texture2D,
        alpha_mode: AlphaMode::Straight,
    })?;
    dds.data = levels.concat();
    let mut file = Vec::new();
    dds.write(&mut file)?;
    Ok(file)
}

/// The triangle filter needs only arithmetic, which is the same on every processor. Lanczos calls
/// `sin`, whose last bit differs between WebAssembly and a native library.
fn halved(image: &RgbaImage) -> Option<RgbaImage> {
    let (width, height) = ((image.width() / 2).max(1), (image.height() / 2).max(1));
    (image.dimensions() != (1, 1))
        .then(|| imageops::resize(image, width, height, imageops::FilterType::Triangle))
}

fn compress(image: &RgbaImage, format: Format) -> Vec<u8> {
    let (width, height) = (image.width() as usize, image.height() as usize);
    let mut blocks = vec![0; format.compressed_size(width, height)];
    format.compress(image, width, height, Params::default(), &mut blocks);
    blocks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_texture_has_every_mipmap_and_looks_like_its_image() {
        let png = include_bytes!("../../images/brick.png");
        let dds = Dds::read(&from_png(png).unwrap()[..]).unwrap();
        assert_eq!(dds.get_dxgi_format(), Some(DxgiFormat::BC1_UNorm_sRGB));
        assert_eq!((dds.get_width(), dds.get_num_mipmap_levels()), (256, 9));
        let blocks_across = [64, 32, 16, 8, 4, 2, 1, 1, 1];
        assert_eq!(dds.data.len(), blocks_across.iter().map(|n| n * n * 8).sum::<usize>());

        let original = image::load_from_memory(png).unwrap().into_rgba8().into_raw();
        let mut shown = vec![0; original.len()];
        Format::Bc1.decompress(&dds.data, 256, 256, &mut shown);
        let error: usize = original.iter().zip(shown).map(|(a, b)| a.abs_diff(b) as usize).sum();
        assert!(error < 3 * original.len(), "{error}");
    }
}
