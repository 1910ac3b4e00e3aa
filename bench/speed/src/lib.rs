//! Real crates, timed natively (`bin/native.rs`) and as tasks.

use std::{hint::black_box, io::Cursor, time::Duration};

use block_compression::{BC7Settings, CompressionVariant, encode::compress_rgba8};
use image::{ImageFormat, Rgba, RgbaImage, imageops::FilterType};
use kiln::{Result, Tree};

const SIDE: u32 = 1024;

/// Gradients, edges and a little noise, so that no encoder has it too easy.
fn texture() -> RgbaImage {
    RgbaImage::from_fn(SIDE, SIDE, |x, y| {
        let noise = (x * SIDE + y).wrapping_mul(2_654_435_761).rotate_left(x % 7) >> 29;
        let tile = (x / 37 + y / 53) % 3 * 40;
        Rgba([x / 8 + tile + noise, y / 8 + noise, (x + y) / 16 + tile, 255].map(|it| it as u8))
    })
}

fn repeat<T>(count: u32, mut work: impl FnMut() -> T) {
    (0..count).for_each(|_| drop(black_box(work())));
}

/// The seconds that the named case takes by `clock`, without making its input.
pub fn measure(case: &str, clock: impl Fn() -> Duration) -> f64 {
    let (image, mut png) = (texture(), Vec::new());
    image.write_to(&mut Cursor::new(&mut png), ImageFormat::Png).expect("it fits in memory");
    let (pixels, mut blocks) = (image.as_raw(), vec![0; (SIDE * SIDE) as usize]);
    let (side, began) = (SIDE as usize, clock());
    match case {
        "png" => repeat(100, || image::load_from_memory(&png).expect("it has just been encoded")),
        "lanczos" => repeat(40, || image::imageops::resize(&image, 600, 600, FilterType::Lanczos3)),
        "bc1" => repeat(1, || {
            texpresso::Format::Bc1.compress(pixels, side, side, Default::default(), &mut blocks)
        }),
        "bc7" => repeat(1, || {
            let variant = CompressionVariant::BC7(BC7Settings::opaque_basic());
            compress_rgba8(variant, pixels, &mut blocks, SIDE, SIDE / 4, SIDE * 4)
        }),
        "blake3" => repeat(200, || blake3::hash(black_box(pixels))),
        "powf" => repeat(4, || {
            black_box(pixels).iter().map(|&it| (f32::from(it) / 255.0).powf(2.2)).sum::<f32>()
        }),
        #[cfg(feature = "c")]
        "zstd" => repeat(4, || zstd::bulk::compress(pixels, 12).expect("it fits in memory")),
        #[cfg(feature = "c")]
        "oxipng" => repeat(1, || oxipng::optimize_from_memory(&png, &Default::default()).ok()),
        _ => panic!("there is no case {case}"),
    }
    black_box(blocks);
    (clock() - began).as_secs_f64()
}

#[kiln::task(caps(clock))]
async fn run(case: String) -> f64 {
    measure(&case, kiln::time::processor)
}

/// The microseconds that one lookup takes: the first of each path in this task, and then a second.
/// `tree` is as `speed.py` makes it.
#[kiln::task(caps(clock, read))]
async fn lookups(tree: Tree) -> Result<[f64; 2]> {
    let path = |n| format!("engine-{}/part-{}/file-{}.h", n % 20, n / 20 % 10, n / 200);
    let (paths, mut each_us) = (Vec::from_iter((0..10_000).map(path)), [0.0; 2]);
    for time_us in &mut each_us {
        let began = kiln::time::processor();
        for path in &paths {
            tree.file(path).await?;
        }
        *time_us = (kiln::time::processor() - began).as_secs_f64() * 1e6 / paths.len() as f64;
    }
    Ok(each_us)
}
