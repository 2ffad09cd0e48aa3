#!/usr/bin/env python3
"""Counts what idle workstations and the hub spend on others' leaving and returning.

It runs against a lab that is up, of any release, and prints the figures in journal/upkeep.md:

    rushes lab up --dir LAB --offices soho=367 --cache 256MiB --full-caches --node-metrics
    scripts/checks/upkeep.py rushes LAB
"""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SETTLING_SECONDS = 4
SENT = 'rushes_wire_sent_bytes_total{protocol="rushes-hub/'
REBORN = "given this machine up for dead"


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def sent_bytes(address: str) -> float:
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        lines = page.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(SENT))


class Studio:
    def __init__(self, binary: str, folder: Path, count: int) -> None:
        self.binary, self.folder = binary, folder
        nodes = json.loads((folder / "lab.json").read_text())["nodes"]
        desks = [node for node in nodes if node["mount"]]
        self.hubs = [node for node in nodes if node["name"].startswith("hub-")]
        self.movers = [node["name"] for node in desks[-count:]]
        self.idle = desks[:-count]

    def do(self, verbs: Iterable[str], name: str) -> None:
        for verb in verbs:
            command = [self.binary, "lab", verb, "--dir", str(self.folder), name]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def counters(self) -> list[float]:
        return [
            time.monotonic(),
            mean(cpu_seconds(node["pid"]) for node in self.idle),
            sum(cpu_seconds(node["pid"]) for node in self.hubs),
            sum(sent_bytes(node["metrics"]) for node in self.hubs),
        ]

    def phase(self, verbs: list[str], gap: float) -> list[float]:
        """Returns how much each counter has risen, while every mover had its turn."""
        before = self.counters()
        with ThreadPoolExecutor(len(self.movers)) as pool:
            turns = []
            for name in self.movers:
                turns.append(pool.submit(self.do, verbs, name))
                time.sleep(gap)
        for turn in turns:
            turn.result()
        time.sleep(SETTLING_SECONDS)
        return [now - then for now, then in zip(self.counters(), before, strict=True)]

    def rebirths(self) -> int:
        return sum(Path(node["log"]).read_text().count(REBORN) for node in self.idle)


def main() -> None:
    phases = {
        "killed": ["kill"],
        "restarted": ["start"],
        "frozen": ["pause"],
        "woken": ["resume"],
        "replaced": ["wipe", "start"],
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("lab", type=Path)
    parser.add_argument("--count", type=int, default=4, help="machines that leave in each phase")
    parser.add_argument("--gap", type=float, default=2, help="seconds between two of them")
    parser.add_argument("--phases", nargs="+", choices=list(phases), default=list(phases))
    options = parser.parse_args()
    studio = Studio(options.binary, options.lab, options.count)
    reborn = studio.rebirths()
    seconds, *spent = studio.phase([], options.gap)
    rates = [amount / seconds for amount in spent]
    print(f"idle: desk {rates[0]:.2%}, hub {rates[1]:.1%} and {rates[2] / 1e3:.0f} KB/s")
    for name in options.phases:
        seconds, *spent = studio.phase(phases[name], options.gap)
        desk, hub, sent = (
            (amount - rate * seconds) / options.count
            for amount, rate in zip(spent, rates, strict=True)
        )
        print(f"{name}: desk {desk * 1e3:.1f} ms, hub {hub * 1e3:.0f} ms and {sent / 1e3:.0f} KB")
    print(f"living machines given up for dead: {studio.rebirths() - reborn}")


if __name__ == "__main__":
    main()
