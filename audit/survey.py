"""Writes `survey.json`: every file's history, with the content of every version, read back.

Run it last, on one workstation. It changes the project: a name gives only one file's history, so
it resolves the conflicts, and takes deleted files out of the trash one at a time.
"""

import argparse
import errno
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import content
import layout
from command import report, rushes
from racer import raced_names
from record import Json
from recorder import TERM_S

READERS = 8


def with_content(version: Json) -> Json:
    try:
        file = version["file"]
        return version | {"content": content.identify(Path(file).read_bytes()) if file else None}
    except OSError as error:
        return version | {"content": None, "error": errno.errorcode[error.errno or errno.EIO]}


def history(project: Path, path: Path, live: bool) -> Json:
    versions = [with_content(version) for version in report("history", path)]
    return {"path": str(path.relative_to(project)), "live": live, "versions": versions}


def survey(project: Path) -> Json:
    # A recorder's last reservation would refuse the resolves below.
    time.sleep(TERM_S + 1)
    rushes("sync", project)
    conflicts = report("conflicts", project)
    sides = [with_content(side) for conflict in conflicts for side in conflict["sides"]]
    paths = [p for p in project.rglob("*") if p.is_file() and " (conflict, " not in p.name]
    with ThreadPoolExecutor(READERS) as pool:
        histories = list(pool.map(lambda path: history(project, path, live=True), paths))
    if conflicts:
        rushes("resolve", project, "--keep", "current")
    trash = [Path(entry["path"]) for entry in report("trash", project) if not entry["folder"]]
    for number, path in enumerate(trash):
        if path.exists():
            path.rename(project / f"aside-{number}")
            rushes("sync", project)
        histories.append(history(project, path, live=False))
        if path in trash[number + 1 :]:
            rushes("restore", path)
    return {"histories": histories, "open_sides": [s for s in sides if not s["deleted"]]}


def races(folder: Path) -> Json:
    rushes("sync", folder)
    with ThreadPoolExecutor(READERS) as pool:
        found = pool.map(lambda name: history(folder, folder / name, True), raced_names(folder))
        return {each["path"]: each["versions"] for each in found}


def write_survey(project: Path, records: Path) -> None:
    found = survey(project) | {"races": races(layout.trials(project) / layout.RACES)}
    (records / "survey.json").write_text(json.dumps(found, indent=1))


if __name__ == "__main__":
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("project", type=Path)
    flags.add_argument("records", type=Path)
    given = flags.parse_args()
    write_survey(given.project, given.records)
