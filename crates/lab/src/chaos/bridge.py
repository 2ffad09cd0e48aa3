"""What `rushes lab chaos` takes from the audit's modules. It is unpacked beside them."""

import json
import sys
from collections.abc import Iterator
from pathlib import Path
from random import Random

import check
import pictures
from evidence import Evidence
from history import Version
from record import Json

# A save of this size may be committed before the store has it.
LAN_FIRST_BYTES = 8 << 20
FORMATS = {"v210": pictures.v210, "dpx": pictures.dpx, "exr": pictures.exr}


def shoot(folder: Path, suffix: str, size: int, seed: str) -> None:
    """Writes one movie, or numbered frames."""
    chance, number = Random(seed), 1000
    while size > 0:
        number += suffix != "v210"
        with (folder / f"shot.{number}.{suffix}").open("ab") as file:
            size -= file.write(FORMATS[suffix](chance))


def failed_reads(evidence: Evidence) -> Iterator[Json]:
    """Reads that gave EIO, but for those that may have met an unarchived save out of reach."""
    large = [
        (save, version)
        for save in evidence.saves.values()
        for version in evidence.versions_with[save.id]
        if save.arguments["size"] >= LAN_FIRST_BYTES and version.became_current
    ]
    for log in evidence.logs:
        seen: dict[str, Version] = {}
        for call in (call for call in log if call.action == "read" and call.ended_s):
            if found := call.result.get("content"):
                saved = (v for v in evidence.versions_with[found] if v.kind == "saved")
                seen.update((call.path, version) for version in saved)
            if call.error == "EIO" and not any(
                save.path == call.path
                and save.started_s < (call.ended_s or 0)
                and not (call.path in seen and version.precedes(seen[call.path]))
                for save, version in large
            ):
                when = {"began": call.started_s, "ended": call.ended_s}
                yield when | {"node": call.machine, "what": {"FailedRead": call.id}}


def judge(records: Path) -> Json:
    evidence = Evidence.load(records)
    broken = check.violations(evidence)
    return {
        "violations": [f"{promise}: {each}" for promise in broken for each in broken[promise]],
        "counts": check.coverage(evidence),
        "failed_reads": list(failed_reads(evidence)),
    }


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["shoot", folder, suffix, size, seed]:
            shoot(Path(folder), suffix, int(size), seed)
        case ["judge", records]:
            print(json.dumps(judge(Path(records))))
        case _:
            sys.exit("usage: bridge.py shoot FOLDER SUFFIX BYTES SEED | judge RECORDS")
