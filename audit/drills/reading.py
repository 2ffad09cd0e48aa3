"""Reads of every kind, while frames are replaced and machines are killed."""

import mmap
import os
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path
from random import Random

import pictures
from drills.kit import HUB, LONG, MIB, STORE, A, B, C, Drill, digest, digests, drill

PIECE = 192 << 10
THREADS, FRAMES, TAKES = 4, 10, 7
PEER = "soho-3"
# Each piece's length and checksum.
Sums = list[tuple[int, int]]
# A frame's number, and the take that it held: -1 if none.
Opens = list[tuple[int, int]]


def _sums(size: int, piece_at: Callable[[int], bytes | memoryview]) -> Sums:
    def one(offset: int) -> tuple[int, int]:
        piece = piece_at(offset)
        return len(piece), zlib.crc32(piece)

    with ThreadPoolExecutor(THREADS) as threads:
        return list(threads.map(one, range(0, size, PIECE)))


def _sums_of(data: bytes | memoryview) -> Sums:
    return _sums(len(data), lambda offset: data[offset : offset + PIECE])


def _direct(path: Path) -> Sums:
    def piece_at(offset: int) -> bytes:
        with mmap.mmap(-1, PIECE) as aligned:
            return aligned[: os.preadv(file.fileno(), [aligned], offset)]

    with os.fdopen(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
        return _sums(os.fstat(file.fileno()).st_size, piece_at)


def _mapped(path: Path) -> Sums:
    with path.open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    return _sums_of(memoryview(mapping))


def _sent(path: Path) -> Sums:
    with path.open("rb") as file, os.fdopen(os.memfd_create("sent"), "rb") as copy:
        while os.sendfile(copy.fileno(), file.fileno(), None, MIB):
            pass
        copy.seek(0)
        return _sums_of(copy.read())


def _frame(folder: Path, number: int) -> Path:
    return folder / f"shot.{1001 + number}.dpx"


def _watch(folder: Path, way: Callable[[Path], Sums], takes: list[list[Sums]], end: Path) -> Opens:
    """Plays the frames in a loop. The last pass begins after `end` appears."""
    opens = []
    while True:
        is_last = end.exists()
        for number, known in enumerate(takes):
            sums = way(_frame(folder, number))
            opens.append((number, known.index(sums) if sums in known else -1))
        if is_last:
            return opens


def _takes(chance: Random, number: int) -> list[bytes]:
    """Pictures or noise. Every third take shares most of its blocks with the one before."""
    takes: list[bytes] = []
    for take in range(TAKES):
        if take % 3 == 1:
            middle = len(takes[-1]) // 2
            takes.append(takes[-1][:middle] + chance.randbytes(999) + takes[-1][middle + 999 :])
        elif number % 2:
            takes.append(pictures.dpx(chance))
        else:
            takes.append(chance.randbytes(chance.randint(MIB, 12 * MIB)))
    return takes


def _replace(path: Path, data: bytes, style: str) -> None:
    if style == "rename":
        path.with_suffix(".tmp").write_bytes(data)
        path.with_suffix(".tmp").rename(path)
    else:
        with path.open(style) as file:
            file.write(data)
            file.truncate()


def _verdict(opens: Opens) -> dict[str, object]:
    seen = [[take for frame, take in opens if frame == number] for number in range(FRAMES)]
    return {
        "mixed": sum(takes.count(-1) for takes in seen),
        "went back": sum(takes != sorted(takes) for takes in seen),
        "last": [takes[-1] for takes in seen],
    }


@drill(offices="soho=3,leith=1", hubs=3, cache="24MiB", part=LONG)
def every_way_of_reading_gives_one_version(d: Drill) -> None:
    chance, end = Random(d.host.seed), d.scratch / "end"
    footage = [_takes(chance, number) for number in range(FRAMES)]
    known = [[_sums_of(data) for data in takes] for takes in footage]

    def save(take: int, styles: list[str]) -> None:
        for number, takes in enumerate(footage):
            _replace(_frame(d.c, number), takes[take], chance.choice(styles))
        d.sync(C, PEER)
        for number in range(FRAMES):
            _frame(d.host.project(PEER), number).read_bytes()

    save(0, ["wb"])
    d.sync()
    readers = list(product((A, B), (_direct, _mapped, _sent)))
    with ProcessPoolExecutor(len(readers)) as pool:
        results = [pool.submit(_watch, d.host.project(m), way, known, end) for m, way in readers]
        try:
            for take in range(1, TAKES):
                save(take, ["wb", "r+b", "rename"])
                victim = (PEER, STORE, HUB)[take % 3]
                d.lab("kill", victim)
                time.sleep(chance.random())
                d.lab("start", victim)
            d.sync()
        finally:
            end.touch()
    whole = {"mixed": 0, "went back": 0, "last": [TAKES - 1] * FRAMES}
    for (machine, way), result in zip(readers, results, strict=True):
        opens = result.result()
        d.expect(f"{len(opens)} opens on {machine}{way.__name__}", partial(_verdict, opens), whole)


def _wrong_until_killed(folder: Path, frames: list[tuple[str, bytes]]) -> list[str]:
    wrong = []
    with suppress(OSError):
        for name, data in frames:
            if (folder / name).read_bytes() != data:
                wrong.append(name)
    return wrong


@drill("--uplink=400mbit", cache="48MiB", part=LONG)
def a_kill_in_mid_fill_leaves_no_wrong_block(d: Drill) -> None:
    """The footage is twice what the office can cache."""
    chance = Random(d.host.seed)
    frames = [(f"shot.{n:04}.dat", chance.randbytes(chance.randint(1, 8 * MIB))) for n in range(48)]
    for name, data in frames:
        (d.c / name).write_bytes(data)
    d.sync()
    with ThreadPoolExecutor() as threads:
        for _ in range(8):
            reads = [threads.submit(_wrong_until_killed, top, frames) for top in (d.a, d.b)]
            time.sleep(chance.uniform(0.3, 2))
            d.lab("kill", A, B)
            for read in reads:
                d.expect("wrong frames", read.result, [])
            d.lab("start", A, B)
    saved = {name: digest(data) for name, data in frames}
    for top in (d.a, d.b):
        d.expect("afterwards", partial(digests, top), saved)
