"""What a drill has to work with. It logs each outcome beside the one expected, and judges none."""

import errno
import hashlib
import json
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from command import CommandError, report, rushes
from lab import CACHE, Lab
from record import Log

A, B, C, HUB, STORE = "soho-1", "soho-2", "leith-1", "hub-1", "store-1"
PATIENCE_S = 60
REFUSED = "refused"
MIB = 1 << 20


def outcome(act: Callable[[], object]) -> object:
    """A command counts as refused only if it understood its arguments, and gave a reason."""
    try:
        return act()
    except OSError as error:
        return errno.errorcode[error.errno or errno.EIO]
    except CommandError as error:
        unexplained = ("try '--help'", "panicked", ": exit ", ": no answer in ")
        return str(error) if any(sign in str(error) for sign in unexplained) else REFUSED


def digest(data: bytes) -> str:
    return f"{len(data)} bytes, {hashlib.sha256(data).hexdigest()[:12]}"


def digests(folder: Path) -> dict[str, str]:
    found = (path for path in sorted(folder.rglob("*")) if path.is_file())
    return {str(path.relative_to(folder)): digest(path.read_bytes()) for path in found}


def names(folder: Path) -> list[str]:
    return sorted(each.name for each in folder.iterdir())


def texts(folder: Path) -> dict[str, str]:
    found = (path for path in sorted(folder.rglob("*")) if path.is_file())
    return {str(path.relative_to(folder)): path.read_text() for path in found}


def history(path: Path) -> list[str]:
    versions = report("history", path)
    return [f"{v['kind']} {Path(v['file']).read_text() if v['file'] else ''}" for v in versions]


def conflicts(folder: Path) -> list[str]:
    return sorted(Path(each["path"]).name for each in report("conflicts", folder))


class Drill:
    def __init__(self, lab: Lab, log: Log) -> None:
        self.host, self.lab, self.log = lab, lab.lab, log
        self.a, self.b, self.c = (lab.project(machine) for machine in (A, B, C))
        self.scratch = lab.folder.parent / "scratch"
        self.scratch.mkdir()

    def expect(
        self, what: str, act: Callable[[], object], expected: object, patience_s: float = 0
    ) -> None:
        with self.log.ending(self.log.begin("expect", what, expected=expected)) as call:
            deadline_s = time.monotonic() + patience_s
            while (answer := outcome(act)) != expected and time.monotonic() < deadline_s:
                time.sleep(0.1)
            call.result["answer"] = answer

    def soon(self, what: str, act: Callable[[], object], expected: object) -> None:
        self.expect(what, act, expected, PATIENCE_S)

    def refused(self, *words: object, node: str | None = None) -> None:
        act = partial(self.host.on, node, *words) if node else partial(rushes, *words)
        self.expect(" ".join(map(str, words)), act, REFUSED)

    def sync(self, *machines: str) -> None:
        """In that order. With none, every workstation has then heard of all."""
        for machine in machines or self.host.named("workstation") * 2:
            mount = self.host.project(machine).parent
            rushes("sync", mount, "--archived", f"--timeout={PATIENCE_S}s")

    def admin(self, *words: object) -> str:
        return self.host.on(HUB, "admin", *words)

    def ask(self, *words: object) -> Any:  # noqa: ANN401
        return json.loads(self.admin(*words, "--json"))

    def restrict(self, machine: str, access: str) -> None:
        """Leaves its user that access to the project, and none to any other."""
        self.admin("grant", f"user-{machine}", self.a.name, access)
        self.admin("user", f"user-{machine}", "--all-projects=off")
        self.sync(machine)

    def open_to_all(self) -> None:
        """Lets other accounts reach the lab, so that only Rushes can stop them."""
        for folder in ("../..", "..", ".", "mounts", "disks", f"disks/{A}"):
            (self.host.folder / folder).chmod(0o755)

    def run_as(self, node: str, words: str) -> None:
        """From its next start, the node runs under these words in place of `rushes`."""
        launcher(self.host).with_name(node).write_text(words)


def launcher(lab: Lab) -> Path:
    return lab.folder.parent / "launch" / "rushes"


def write_launcher(lab: Lab, default: object) -> Path:
    path = launcher(lab)
    shutil.rmtree(path.parent, ignore_errors=True)
    path.parent.mkdir()
    path.write_text(f"""#!/bin/bash
[[ "$*" =~ /disks/([^/]*)/data ]] && words={path.parent}/${{BASH_REMATCH[1]}}
[[ -f $words ]] && exec $(<"$words") "$@"
exec {default} "$@"
""")
    path.chmod(0o755)
    return path


Script = Callable[[Drill], None]


@dataclass(frozen=True)
class Plan:
    script: Script
    flags: list[str]
    part: str
    # Whether its nodes start through the launcher, for `run_as`.
    launched: bool


DRILLS: dict[str, Plan] = {}
QUICK, LONG, UPGRADE = "drills", "long-drills", "upgrade"
# The variable that names the release from which an upgrade starts.
EARLIER = "RUSHES_AUDIT_EARLIER"


def drill(
    *flags: str,
    offices: str = "soho=2,leith=1",
    hubs: int = 1,
    cache: str = CACHE,
    part: str = QUICK,
    launched: bool = False,
) -> Callable[[Script], Script]:
    def enlist(script: Script) -> Script:
        lab = [f"--offices={offices}", f"--hubs={hubs}", f"--cache={cache}", *flags]
        DRILLS[script.__name__] = Plan(script, lab, part, launched)
        return script

    return enlist
