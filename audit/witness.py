"""The `witness` and `salvage` parts: every replica and some workstations go in one instant."""

import json
import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random

import clerk
import disasters
import intruder
from checks.witnessed import ADMIN, OLDER, WHOLE
from command import report, rushes
from holder import LONG_HELD, FileHolder, Holder, hold
from lab import RECOVERY_S, STORES, UNDO, Lab
from record import Json, Log
from sharing import OFFICES, Troupe, drain, outage
from survey import READERS, with_content

Disaster = Callable[[Lab], disasters.Strike]
HUB = "hub-1"
# Longer than a lock's lease. After 30 s a lock file is made as offline, so those stop before it.
LONG_OUTAGE_S = 23
SPARE_MACHINES = 15


def _restart_stores(lab: Lab, chance: Random, away_s: float) -> None:
    """One workstation holds a lock all through, and the others keep asking for it."""
    verb, undo = chance.choice([*UNDO.items(), ("stop", "start")])

    def restart() -> None:
        lab.lab(verb, *STORES)
        time.sleep(away_s)
        lab.lab(undo, *STORES)
        time.sleep(1)

    machine = chance.choice(lab.named("workstation"))
    log = Log(lab.records / Holder.ROLE, machine, 0)
    hold(lab.project(machine), log, LONG_HELD, chance.choice(Holder.KINDS), restart, RECOVERY_S)


@contextmanager
def _revoking(lab: Lab) -> Iterator[None]:
    """Machines join, and are revoked long after, so that no loss takes both changes."""
    log, joined = Log(lab.records / ADMIN, "revoker", 0), []
    stopped: list[bool] = []

    def join() -> None:
        with log.ending(log.begin("join", f"spare-{log.calls}")) as call:
            token = lab.on(HUB, "invite", "--office=spare", "--user=spare").strip()
            where = ["--listen=127.0.0.1:1", "--data", lab.folder.parent / "spares" / call.path]
            rushes("join", token, f"--name={call.path}", *where, under=lab.inside(HUB))
            joined.append(call.path)

    def revoke() -> None:
        while joined and not stopped:
            with log.ending(log.begin("revoke", joined.pop(0))) as call:
                call.result["said"] = lab.on(HUB, "admin", "revoke", call.path)
            time.sleep(0.2)
            join()

    for _ in range(SPARE_MACHINES):
        join()
    with ThreadPoolExecutor(1) as pool:
        revoking = pool.submit(revoke)
        try:
            yield
        finally:
            stopped.append(True)
        revoking.result()


def _destroy(lab: Lab, chance: Random, disaster: Disaster) -> list[str]:
    """Returns the workstations that are left."""
    log = Log(lab.records / (OLDER if disaster is disasters.lose_bucket else WHOLE), ADMIN, 0)
    machines = lab.named("workstation")
    doomed = chance.sample(machines, chance.randint(2, len(machines) - 2))
    disasters.await_whole_hub(lab)
    with _revoking(lab):
        with log.ending(log.begin("mark", "")):
            strike = disaster(lab)
        time.sleep(1)
        drain(lab, machines)
        time.sleep(chance.uniform(0, 4))
        with log.ending(log.begin("destroy", "", workstations=doomed)):
            for pid in [lab.node(node)["pid"] for node in lab.named("hub") + doomed]:
                os.kill(pid, signal.SIGKILL)
    lab.lab("wipe", *doomed)
    strike()
    return [machine for machine in machines if machine not in doomed]


def _histories(top: Path) -> Json:
    def versions(path: Path) -> list[Json]:
        listed = report("history", path)
        return [with_content(each) for each in [*listed[0].pop("earlier", []), *listed]]

    paths = {path for path in top.rglob("*.dat*") if " (conflict, " not in path.name}
    paths |= {Path(each["path"]) for each in report("trash", top) if not each["folder"]}
    paths |= {Path(each["path"]) for each in report("conflicts", top)}
    with ThreadPoolExecutor(READERS) as pool:
        names = [str(path.relative_to(top)) for path in paths]
        return dict(zip(names, pool.map(versions, paths), strict=True))


def _survey(lab: Lab, project: Path) -> None:
    top, log = project / clerk.FOLDER, Log(lab.records / ADMIN, ADMIN, 0)
    found = {
        clerk.FOLDER: _histories(top),
        intruder.FOLDER: _histories(project / intruder.FOLDER),
        "machines": [m["name"] for m in json.loads(lab.on(HUB, "admin", "machines", "--json"))],
        "reservations": {
            str(Path(each["path"]).relative_to(top)): each["until"]
            for each in report("reservations", top)
        },
    }
    with log.ending(log.begin("survey", "")) as call:
        call.result = found


def _up(lab: Lab) -> None:
    links = ["--rtt=20ms"] if lab.seed % 2 == 0 else ["--namespaces"]
    lab.up(OFFICES, "--cache=16MiB", f"--stores={len(STORES)}", *links)
    machines = lab.named("workstation")
    for folder in [intruder.FOLDER, *(f"{clerk.FOLDER}/{machine}" for machine in machines)]:
        (lab.project(machines[0]) / folder).mkdir(parents=True)
    drain(lab, machines)


def _work_through(lab: Lab, workers: Troupe, seconds: float, disaster: Disaster) -> None:
    chance = Random(lab.seed)
    end_s = time.monotonic() + seconds / 3
    while time.monotonic() < end_s:
        outage(lab, chance)
        time.sleep(chance.uniform(0.3, 1.5))
    survivors = _destroy(lab, chance, disaster)
    time.sleep(3)
    workers.stop()
    drain(lab, survivors)
    workers.finish(survivors)
    _survey(lab, lab.project(survivors[0]))


def witness(lab: Lab, seconds: float, disaster: Disaster = disasters.restore) -> None:
    _up(lab)
    chance = Random(f"stores {lab.seed}")
    workers = Troupe(lab, clerk.Clerk, intruder.Intruder)
    holders, file_holders = Troupe(lab, Holder), Troupe(lab, FileHolder)
    for _ in range(3):
        time.sleep(chance.uniform(1, 2))
        _restart_stores(lab, chance, chance.uniform(0, 3))
    file_holders.stop()
    _restart_stores(lab, chance, LONG_OUTAGE_S)
    holders.stop()
    _work_through(lab, workers, seconds, disaster)


def salvage(lab: Lab, seconds: float) -> None:
    _up(lab)
    _work_through(lab, Troupe(lab, clerk.Clerk), seconds, disasters.lose_bucket)
