"""Paints art to cook: `python paint.py FOLDER COUNT [SEED]`."""

import sys
from pathlib import Path

import numpy as np
from PIL import Image

KINDS = ["bark", "brick", "cloth", "metal", "moss", "sand", "stone"]


def paint(folder: Path, count: int, seed: int = 0) -> None:
    random = np.random.default_rng(seed)
    for index in range(count):
        path = folder / KINDS[index % len(KINDS)] / f"{index:04}.png"
        path.parent.mkdir(parents=True, exist_ok=True)
        side = int(random.choice([64, 128, 256, 512], p=[0.3, 0.35, 0.3, 0.05]))
        blotches = Image.fromarray(random.integers(0, 256, (side // 16, side // 16, 3), dtype=np.uint8))
        blotches.resize((side, side), Image.Resampling.BICUBIC).save(path, compress_level=1)


if __name__ == "__main__":
    paint(Path(sys.argv[1]), *map(int, sys.argv[2:]))
