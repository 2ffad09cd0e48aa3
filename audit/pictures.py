"""Uncompressed pictures, made from a seed: a gradient with grain, which only prediction shrinks.

Each also has a flat bar, and rows of random bytes, which set padding bits and make NaNs. A coder
must give those back exactly too.
"""

import struct
from collections.abc import Callable
from functools import cache
from random import Random

WIDTH, HEIGHT = 1002, 250
DPX_HEADER_BYTES = 2048
V210_WIDTH = 960


def _ramp(x: int, y: int, bits: int) -> int:
    return ((x + 2 * y) << bits) // 2048


@cache
def _gradient(pixel: Callable[[int, int], bytes], width: int) -> bytes:
    return b"".join(pixel(x, y) for y in range(HEIGHT) for x in range(width))


def _rows(gradient: bytes, grain: bytes, chance: Random) -> list[bytes]:
    """`grain` marks the bits of a pixel that are noise."""
    size = len(gradient)
    noise = int.from_bytes(chance.randbytes(size)) & int.from_bytes(grain * (size // len(grain)))
    pixels, row = (int.from_bytes(gradient) ^ noise).to_bytes(size), size // HEIGHT
    rows = [pixels[start : start + row] for start in range(0, size, row)]
    rows[:8] = [bytes(row)] * 8
    rows[chance.randrange(HEIGHT)] = chance.randbytes(row)
    return rows


def _dpx10_pixel(x: int, y: int) -> bytes:
    return (_ramp(x, y, 10) << 22 | _ramp(x, y, 9) << 12 | _ramp(y, x // 2, 10) << 2).to_bytes(4)


def _rgb16_pixel(x: int, y: int) -> bytes:
    return struct.pack("<3H", _ramp(x, y, 16), _ramp(x, y, 15), _ramp(y, x // 2, 16))


def _half_pixel(x: int, y: int) -> bytes:
    return struct.pack("<e", 0.1 + _ramp(x % WIDTH, y, 10) / 1024)


def _v210_word(x: int, y: int) -> bytes:
    luma, chroma = 64 + _ramp(x, y, 9), 448 + _ramp(x, y, 7)
    outer, middle = (luma, chroma) if x % 2 else (chroma, luma)
    return struct.pack("<I", outer << 20 | middle << 10 | outer)


def dpx(chance: Random) -> bytes:
    """Big-endian 10-bit, or now and then little-endian 16-bit."""
    if chance.random() < 0.8:
        order, bits = ">", 10
        rows = _rows(
            _gradient(_dpx10_pixel, WIDTH), (7 << 22 | 7 << 12 | 7 << 2).to_bytes(4), chance
        )
    else:
        order, bits = "<", 16
        rows = _rows(_gradient(_rgb16_pixel, WIDTH), b"\x3f\0", chance)
    pixels, header = b"".join(rows), bytearray(DPX_HEADER_BYTES)
    size = DPX_HEADER_BYTES + len(pixels)
    struct.pack_into(
        f"{order}II8sIIII", header, 0, 0x53445058, len(header), b"V2.0", size, 1, 1664, 384
    )
    struct.pack_into(f"{order}HHII", header, 768, 0, 1, WIDTH, HEIGHT)
    struct.pack_into(f"{order}4BHHI", header, 800, 50, 2, 2, bits, bits == 10, 0, len(header))
    return bytes(header) + pixels


def exr(chance: Random) -> bytes:
    """Scan lines of half floats, with no compression."""
    window = struct.pack("<4i", 0, 0, WIDTH - 1, HEIGHT - 1)
    channels = b"".join(name + struct.pack("<x4i", 1, 0, 1, 1) for name in (b"B", b"G", b"R"))
    attributes = {
        b"channels\0chlist": channels + b"\0",
        b"compression\0compression": b"\0",
        b"dataWindow\0box2i": window,
        b"displayWindow\0box2i": window,
        b"lineOrder\0lineOrder": b"\0",
        b"pixelAspectRatio\0float": struct.pack("<f", 1),
        b"screenWindowCenter\0v2f": bytes(8),
        b"screenWindowWidth\0float": struct.pack("<f", 1),
    }
    fields = (name + struct.pack("<xi", len(value)) + value for name, value in attributes.items())
    header = struct.pack("<II", 20000630, 2) + b"".join(fields) + b"\0"
    rows = _rows(_gradient(_half_pixel, 3 * WIDTH), b"\x0f\0", chance)
    lines = [struct.pack("<ii", y, len(row)) + row for y, row in enumerate(rows)]
    offsets = (len(header) + 8 * HEIGHT + y * len(lines[0]) for y in range(HEIGHT))
    return header + struct.pack(f"<{HEIGHT}Q", *offsets) + b"".join(lines)


def v210(chance: Random) -> bytes:
    """One frame of a movie, and sound of an uneven length, so that no two frames are aligned."""
    grain = struct.pack("<I", 7 << 20 | 7 << 10 | 7)
    rows = _rows(_gradient(_v210_word, V210_WIDTH * 2 // 3), grain, chance)
    return b"".join(rows) + chance.randbytes(chance.randint(3_000, 9_000))
