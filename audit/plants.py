"""Ways to make a real studio break a promise from outside. Each replaces a part's faults."""

import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import full
import layout
import parts
import tallies
from command import CommandError, rushes
from lab import PROJECT, STORES, Lab
from record import Log
from studio import HUBS, MACHINES, Studio


def ignore_reads(studio: Studio, seconds: float) -> None:
    """Tells the workstations that no program's reads count, so the last writer wins."""
    studio.host.configure(MACHINES, shells=["*"], previewers=["*"])
    time.sleep(seconds)


def forget_queue(studio: Studio, seconds: float) -> None:
    """Puts an offline workstation's disk back, as if it had never synced what it acknowledged."""
    machine = MACHINES[0]
    data, copy = studio.data(machine), studio.host.folder / "earlier-disk"
    time.sleep(seconds / 2)
    studio.lab("cut", machine)
    studio.lab("kill", machine)
    shutil.copytree(data, copy, ignore=shutil.ignore_patterns("control"))
    studio.lab("start", machine)
    time.sleep(seconds / 2)
    studio.lab("kill", machine)
    shutil.rmtree(data)
    copy.rename(data)
    studio.lab("heal", machine)
    studio.lab("start", machine)


def break_reservations(studio: Studio, seconds: float) -> None:
    """Ends reservations behind their holders' backs."""
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        for scope in layout.SCOPES:
            with suppress(CommandError):
                rushes("admin", "break", f"/{PROJECT}/{scope}", "--data", studio.data(HUBS[0]))


def _meddle(studio: Studio, seconds: float, folder: str, names: str) -> Iterator[Path]:
    """Gives each such file once, as it appears."""
    top = layout.trials(studio.project(MACHINES[0])) / folder
    met: set[Path] = set()
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        time.sleep(0.5)
        with suppress(OSError):
            for path in set(top.glob(names)) - met:
                met.add(path)
                yield path


def hide_files(studio: Studio, seconds: float) -> None:
    """Deletes files behind their owners' backs, as a listing that missed them would show."""
    for path in _meddle(studio, seconds, layout.WALKS, "*/*.synced"):
        path.unlink(missing_ok=True)


def hide_frames(studio: Studio, seconds: float) -> None:
    """Tells the workstations to keep frames to themselves, and so their markers overtake them."""
    studio.host.configure(MACHINES, local_names=["n*.dat"])
    time.sleep(seconds)


def empty_frames(studio: Studio, seconds: float) -> None:
    """Puts placeholders over finished frames."""
    for path in _meddle(studio, seconds, layout.RACES, "????.exr"):
        with suppress(OSError):
            if path.read_bytes():
                path.write_bytes(b"")


def lock_offline(studio: Studio, seconds: float) -> None:
    """Takes turns in two offices with the hub away, when no lock holds between them."""
    time.sleep(seconds)
    for machine in MACHINES:
        studio.kill_recorder(machine)
        rushes("pin", layout.trials(studio.project(machine)) / layout.TALLIES)
    studio.lab("kill", *HUBS)
    for machine in (MACHINES[0], MACHINES[-1]):
        folder = layout.trials(studio.project(machine)) / layout.TALLIES
        tallies.take_turns(folder, Log(studio.host.records / tallies.ROLE, machine, 0))
    studio.lab("start", *HUBS)
    for machine in MACHINES:
        studio.start_recorder(machine)


def flip_a_bit(lab: Lab, _: float) -> None:
    """Changes one bit of a frame that the viewers have not reached."""
    project = lab.project(parts.AUTHOR)
    with sorted((layout.trials(project) / layout.PICTURES / "dpx").iterdir())[-1].open(
        "r+b"
    ) as file:
        file.seek(500_000)
        byte = file.read(1)[0]
        file.seek(500_000)
        file.write(bytes([byte ^ 1]))
    rushes("sync", project.parent, "--archived")
    parts.screen_take(lab, 1, lambda: None)


def outlast_patience(lab: Lab, _: float) -> None:
    """Keeps every store away for longer than a read waits."""

    def outage() -> None:
        lab.lab("kill", *STORES)
        time.sleep(35)
        lab.lab("start", *STORES)

    parts.screen_take(lab, 1, outage)


def keep_ballast(lab: Lab, seconds: float) -> None:
    """Goes on taking whatever space comes free, as a queue that never gave it back would."""

    def keep_filling(ballast: Path) -> None:
        last = len(lab.scripts) + 1
        while len(lab.scripts) <= last:
            full.fill(ballast)
            time.sleep(0.01)

    def free(ballast: Path) -> None:
        threading.Thread(target=keep_filling, args=[ballast], daemon=True).start()

    parts.full(lab, seconds, free)


def _at_work(plant: Callable[[Studio, float], None]) -> Callable[[Lab, float], None]:
    return partial(parts.work, inflict=plant)


# Each has its part, what replaces it, and the promise that must then fail.
PLANTS: dict[str, tuple[str, Callable[[Lab, float], None], str]] = {
    "ignore-reads": ("work", _at_work(ignore_reads), "one-order"),
    "forget-queue": ("work", _at_work(forget_queue), "never-dropped"),
    "break-reservations": ("work", _at_work(break_reservations), "exclusive-reservations"),
    "hide-files": ("work", _at_work(hide_files), "listings"),
    "hide-frames": ("work", _at_work(hide_frames), "markers"),
    "empty-frames": ("work", _at_work(empty_frames), "races"),
    "lock-offline": ("work", _at_work(lock_offline), "shared-locks"),
    "no-renderers": ("cases", partial(parts.cases, settings={"renderers": []}), "cases"),
    "no-bases": (
        "cases",
        partial(parts.cases, settings={"shells": ["*"], "previewers": ["*"]}),
        "cases",
    ),
    "keep-access": ("cases", partial(parts.cases, all_projects="on"), "cases"),
    "flip-a-bit": ("screening", partial(parts.screening, screen=flip_a_bit), "pictures"),
    "outlast-patience": (
        "screening",
        partial(parts.screening, screen=outlast_patience),
        "plays-on",
    ),
    "keep-ballast": ("full", keep_ballast, "full-disk"),
}
