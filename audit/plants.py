"""Ways to make a real studio break a promise from outside. Each replaces a round's faults."""

import shutil
import time
from collections.abc import Callable
from contextlib import suppress

import layout
from command import CommandError, rushes
from studio import HUBS, MACHINES, PROJECT, Studio


def ignore_reads(studio: Studio, seconds: float) -> None:
    """Tells the workstations that no program's reads count, so the last writer wins."""
    studio.lab("stop", *MACHINES)
    for machine in MACHINES:
        settings = '[drive]\nshells = ["*"]\npreviewers = ["*"]\n'
        (studio.data(machine) / "settings.toml").write_text(settings)
    studio.lab("start", *MACHINES)
    time.sleep(seconds)


def forget_queue(studio: Studio, seconds: float) -> None:
    """Puts an offline workstation's disk back, as if it had never synced what it acknowledged."""
    machine = MACHINES[0]
    data, copy = studio.data(machine), studio.folder / "earlier-disk"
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


PLANTS: dict[str, tuple[Callable[[Studio, float], None], str]] = {
    "ignore-reads": (ignore_reads, "one-order"),
    "forget-queue": (forget_queue, "never-dropped"),
    "break-reservations": (break_reservations, "exclusive-reservations"),
}
