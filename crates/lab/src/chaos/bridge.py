"""What `rushes lab chaos` takes from the audit's modules. It is unpacked beside them."""

import errno
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from random import Random

import check
import pictures
from evidence import Evidence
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
    """Each with the authors of the saves that it may have met before they were archived."""
    large = [save for save in evidence.saves.values() if save.arguments["size"] >= LAN_FIRST_BYTES]
    for call in evidence.calls:
        if call.action not in ("read", "held-read") or not call.error or not call.ended_s:
            continue
        met = (save for save in large if save.path == call.path)
        authors = {"unarchived_by": [save.machine for save in met if save.started_s < call.ended_s]}
        once = authors | {"had_bytes": call.result.get("had_bytes", False)}
        held = {"Held": once | {"since": call.started_s}}
        reading = held if call.action == "held-read" else {"Once": once}
        yield {
            "node": call.machine,
            "began": call.result.get("resumed_s", call.started_s),
            "ended": call.ended_s,
            "what": {"FailedRead": {"errno": getattr(errno, call.error), "reading": reading}},
        }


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
