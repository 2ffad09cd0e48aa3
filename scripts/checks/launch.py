#!/usr/bin/env python3
"""Times a rez launch from the drive, on an ordinary mount and with `--wait-for-hub all`.

rez, and 60 packages of three versions each, are on the drive. A first launch fills the cache, and
is not counted. It runs against earlier releases too.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PACKAGES = [f"tool{number}" for number in range(60)]
DESK = "soho-1"


def run(*command: object) -> str:
    return subprocess.check_output([str(it) for it in command], text=True)


def install(project: Path, wheel: Path) -> None:
    run(sys.executable, "-m", "venv", "--without-pip", project / "env")
    pip = [sys.executable, "-m", "pip", "--python", project / "env/bin/python"]
    run(*pip, "install", "--quiet", "--no-index", "--no-compile", wheel)
    for name in PACKAGES:
        for version in ["1", "2", "3"]:
            (folder := project / "releases" / name / version).mkdir(parents=True)
            (folder / f"{name}.py").write_text(f"version = {version}\n")
            (folder / "package.py").write_text(
                f"name = '{name}'\nversion = '{version}'\n"
                "def commands():\n    env.PYTHONPATH.append('{root}')\n"
            )
    imports = "".join(f"import {name}\nassert {name}.version == 3\n" for name in PACKAGES)
    (project / "task.py").write_text(imports)


def launch_seconds(project: Path, home: Path) -> float:
    python = project / "env/bin/python"
    rez = [python, project / "env/bin/rez-env", "--shell=bash", *PACKAGES]
    settings = {"PATH": os.defpath, "HOME": home, "REZ_PACKAGES_PATH": project / "releases"}
    variables = [f"{name}={value}" for name, value in settings.items()]
    began = time.monotonic()
    run("env", "-i", *variables, *rez, "--", python, project / "task.py")
    return time.monotonic() - began


def restart_desk(binary: Path, top: Path, wait_for_hub: str) -> None:
    run(binary, "lab", "stop", "--dir", top, DESK)
    state = json.loads((top / "lab.json").read_text())
    desk = next(node for node in state["nodes"] if node["name"] == DESK)
    desk["arguments"] = [f"--wait-for-hub={wait_for_hub}"]
    (top / "lab.json").write_text(json.dumps(state))
    run(binary, "lab", "start", "--dir", top, DESK)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("wheel", type=Path, help="rez's, from `pip download rez`")
    parser.add_argument("--launches", type=int, default=3, help="the median is printed")
    asked = parser.parse_args()
    binary, seconds = asked.binary.resolve(), {}
    with tempfile.TemporaryDirectory(prefix="lab-") as name:
        top, project = Path(name), Path(name, "mounts", DESK, "project")
        try:
            run(binary, "lab", "up", "--dir", top, "--offices", "soho=1")
            project.mkdir()
            install(project, asked.wheel)
            launch_seconds(project, top)
            run(binary, "sync", project)
            for mode in ["off", "all"]:
                restart_desk(binary, top, mode)
                times = [launch_seconds(project, top) for _ in range(1 + asked.launches)]
                seconds[f"{mode}_seconds"] = statistics.median(times[1:])
        finally:
            run(binary, "lab", "down", "--dir", top)
    print(json.dumps(seconds))


if __name__ == "__main__":
    main()
