"""The header of a DDS file."""

import struct

# It has capabilities, a height, a width, a pitch, a pixel format and a count of mipmaps.
FIELDS = 0x1 | 0x2 | 0x4 | 0x8 | 0x1000 | 0x20000
RGBA = struct.pack("<8I", 32, 0x41, 0, 32, 0xFF, 0xFF00, 0xFF0000, 0xFF000000)
TEXTURE_WITH_MIPMAPS = 0x1000 | 0x400000 | 0x8


def header(width: int, height: int, level_count: int) -> bytes:
    sizes = struct.pack("<7I44x", 124, FIELDS, height, width, 4 * width, 0, level_count)
    return b"DDS " + sizes + RGBA + struct.pack("<I16x", TEXTURE_WITH_MIPMAPS)
