"""Runs the `rushes` that is on PATH."""

import json
import subprocess
from collections.abc import Sequence
from typing import Any


class CommandError(Exception):
    pass


def rushes(*arguments: object, timeout_s: float = 120, under: Sequence[str] = ()) -> str:
    words = [*under, "rushes", *map(str, arguments)]
    try:
        done = subprocess.run(words, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired as error:
        raise CommandError(f"{' '.join(words)}: no answer in {timeout_s} s") from error
    if done.returncode != 0:
        raise CommandError(done.stderr.strip() or f"{' '.join(words)}: exit {done.returncode}")
    return done.stdout


def report(*arguments: object, timeout_s: float = 120) -> Any:  # noqa: ANN401
    return json.loads(rushes(*arguments, "--json", timeout_s=timeout_s))
