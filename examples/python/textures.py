"""Cooks a PNG file into a DDS texture. This runs in your own Python, with the packages of requirements.lock."""

from pathlib import Path

import kiln
import numpy as np
from PIL import Image

from dds import header

GAMMA = 2.2
# Light adds up only in linear space, so that is where pixels are averaged.
TO_LINEAR = np.round((np.arange(256) / 255) ** GAMMA * 65535).astype(np.uint32)
FROM_LINEAR = np.round((np.arange(65536) / 65535) ** (1 / GAMMA) * 255).astype(np.uint8)


@kiln.task(image="art", cache="shared", batch=50)
def cook(png: Path, out: kiln.Out) -> None:
    (out / png.with_suffix(".dds")).write_bytes(texture(png))


def texture(png: Path) -> bytes:
    """An RGBA texture with all its mipmaps."""
    with Image.open(png) as image:
        levels = [np.asarray(image.convert("RGBA"))]
    color, alpha = TO_LINEAR[levels[0][..., :3]], levels[0][..., 3:].astype(np.uint32)
    while max(alpha.shape) > 1:
        color, alpha = halved(color), halved(alpha)
        levels.append(np.dstack([FROM_LINEAR[color], alpha.astype(np.uint8)]))
    return header(image.width, image.height, len(levels)) + b"".join(it.tobytes() for it in levels)


def halved(pixels: np.ndarray) -> np.ndarray:
    if len(pixels) > 1:
        pixels = (pixels[:-1:2] + pixels[1::2] + 1) // 2
    if pixels.shape[1] > 1:
        pixels = (pixels[:, :-1:2] + pixels[:, 1::2]) // 2
    return pixels
