"""Lets three workstations follow one script, each making its own desk's calls.

When the script moves to another desk, the last one syncs and makes a folder. The next waits for
that folder and syncs, so it has heard of all that came before. No clock is involved.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import layout
from command import CommandError, rushes
from record import Log

DESKS = ["a", "b", "c"]
BATON_PATIENCE_S = 120


class Stage:
    def __init__(self, trials: Path, case: str, desk: str, log: Log, programs: Path) -> None:
        self.folder, self.batons = trials / layout.CASES / case, trials / layout.BATONS
        self.desk, self.log, self.programs = desk, log, programs
        self.acting, self.handovers = "a", 0
        self.processes = ExitStack()
        self.holders: set[str] = set()
        if desk == self.acting:
            self.folder.mkdir()

    def turn_to(self, desk: str) -> None:
        if desk == self.acting:
            return
        last, self.acting, self.handovers = self.acting, desk, self.handovers + 1
        baton = self.batons / f"{self.folder.name}.{self.handovers}"
        if last == self.desk:
            if last not in self.holders:
                rushes("sync", self.folder)
            baton.mkdir()
        if desk != self.desk:
            return
        deadline_s = time.monotonic() + BATON_PATIENCE_S
        while not baton.exists():
            if time.monotonic() > deadline_s:
                raise CommandError(f"{baton} did not appear in {BATON_PATIENCE_S} s")
            time.sleep(0.05)
        rushes("sync", self.batons)


class Program:
    """Starts at its first call, and lives until the case ends."""

    def __init__(self, stage: Stage, desk: str, name: str) -> None:
        self.stage, self.desk, self.name = stage, desk, name
        self.process: subprocess.Popen[str] | None = None

    def __call__(
        self, verb: str, path: str = "", *arguments: object, expect: object = None
    ) -> None:
        stage = self.stage
        stage.turn_to(self.desk)
        if self.desk != stage.desk:
            return
        process = self.process = self.process or stage.processes.enter_context(self._start())
        assert process.stdin and process.stdout
        where = f"{stage.folder.name}/{path}"
        call = stage.log.begin(verb, where, program=self.name, given=arguments, expected=expect)
        with stage.log.ending(call):
            words = [verb, str(stage.folder / path), *arguments]
            print(json.dumps(words), file=process.stdin, flush=True)
            call.result["answer"] = json.loads(process.stdout.readline())

    def awaits(self, path: str, history: list[str]) -> None:
        self("await_history", path, len(history), expect=history)

    def kill(self) -> None:
        self.stage.turn_to(self.desk)
        if self.process:
            self.process.kill()
            self.process.wait()

    def _start(self) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self.stage.programs / self.name, Path(__file__).with_name("program.py")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"PYTHONHOME": sys.base_prefix},
        )


class Desk:
    def __init__(self, stage: Stage, name: str) -> None:
        self.stage, self.name = stage, name
        self.editor = self.run("editor")

    def run(self, program: str) -> Program:
        return Program(self.stage, self.name, program)

    @contextmanager
    def holding(self) -> Iterator[None]:
        """While this desk has a held save, it hands over without `sync`, which would fail."""
        self.stage.holders.add(self.name)
        yield
        self.stage.holders.remove(self.name)
