"""Recordings in a live folder, followed in two offices while machines fail."""

import os
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from command import report, rushes
from drills.kit import LONG, MIB, PATIENCE_S, STORE, A, B, C, Drill, digest, drill

OPEN, CLOSED = b"header: open  ", b"header: closed"
FRAME_BYTES, FRAME_S = 150_001, 0.04
PEER = "soho-3"


def _frame(number: int) -> bytes:
    return Random(number).randbytes(FRAME_BYTES)


def _take(header: bytes, size: int) -> bytes:
    return (header + b"".join(map(_frame, range(size // FRAME_BYTES + 1))))[:size]


def _record(path: Path, end: Path) -> int:
    """As an MXF writer does, it fills in each frame's length afterwards, and the header last."""
    with path.open("wb", buffering=0) as file:
        size = file.write(OPEN)
        while not end.exists():
            frame = _frame(size // FRAME_BYTES)
            size += file.write(frame[:-8] + bytes(8))
            os.pwrite(file.fileno(), frame[-8:], size - 8)
            time.sleep(FRAME_S)
        os.pwrite(file.fileno(), CLOSED, 0)
    return size


def _follow(path: Path, copy: Path, end: Path, *, by_cache: bool) -> None:
    """Through one handle, until `end` appears."""
    deadline_s = time.monotonic() + PATIENCE_S
    while not path.exists() and time.monotonic() < deadline_s:
        time.sleep(0.05)
    with path.open("rb", buffering=0) as file, copy.open("wb", buffering=0) as out:
        while not end.exists():
            if not by_cache:
                out.write(file.read(4 * MIB))
            elif os.fstat(file.fileno()).st_size > file.tell():
                os.sendfile(out.fileno(), file.fileno(), None, 4 * MIB)
            time.sleep(0.01)


def _shortest(copies: list[Path]) -> int:
    return min(copy.stat().st_size if copy.exists() else 0 for copy in copies)


def _followed(d: Drill, faults: list[Callable[[], object]], *, is_lost: bool) -> list[Path]:
    """Returns what each follower read."""
    rushes("live", d.a)
    stop, end = d.scratch / "stop", d.scratch / "end"
    ways = [(at, by_cache) for at in (d.b, d.c) for by_cache in (False, True)]
    copies = [d.scratch / f"copy-{number}" for number in range(len(ways))]

    def have_reached(size: int) -> bool:
        return _shortest(copies) >= size

    with ProcessPoolExecutor(len(ways) + 1) as programs:
        try:
            recorder = programs.submit(_record, d.a / "feed.mxf", stop)
            followers = [
                programs.submit(_follow, at / "feed.mxf", copy, end, by_cache=by_cache)
                for (at, by_cache), copy in zip(ways, copies, strict=True)
            ]
            for fault in faults:
                d.soon("all move on", partial(have_reached, _shortest(copies) + 8 * MIB), True)
                fault()
            if not is_lost:
                stop.touch()
                d.soon("all reach the end", partial(have_reached, recorder.result()), True)
        finally:
            stop.touch()
            end.touch()
    for follower, copy in zip(followers, copies, strict=True):
        d.expect("a follower's reads", follower.result, None)
        read = copy.read_bytes()
        d.expect("they are of one version", partial(digest, read), digest(_take(OPEN, len(read))))
    return copies


@drill(offices="soho=4,leith=1", hubs=3, part=LONG)
def a_recording_is_followed_through_failures(d: Drill) -> None:
    def restart(node: str) -> None:
        d.lab("kill", node)
        time.sleep(2)
        d.lab("start", node)

    nodes = [PEER, *d.host.named("hub"), STORE]
    copies = _followed(d, [partial(restart, node) for node in nodes], is_lost=False)
    d.sync(A, C)
    whole = digest(_take(CLOSED, _shortest(copies)))
    d.expect("a new open", lambda: digest((d.c / "feed.mxf").read_bytes()), whole)
    d.expect("its history", lambda: len(report("history", d.c / "feed.mxf")), 1)


@drill(offices="soho=4,leith=1")
def what_was_shown_outlives_its_recorder(d: Drill) -> None:
    copies = _followed(d, [partial(d.lab, "kill", A, PEER)], is_lost=True)
    d.sync(B, C)
    left = (d.c / "feed.mxf").read_bytes()
    for copy in copies:
        d.expect("what a follower read is kept", partial(left.startswith, copy.read_bytes()), True)
