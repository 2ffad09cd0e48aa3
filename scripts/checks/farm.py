#!/usr/bin/env python3
"""Runs a night of ephemeral nodes, each in a user namespace with a disk that vanishes with it.

Some are killed, before or during a save. It fails unless every frame whose `close` succeeded is
whole, the console stays healthy, and no node is left. It prints the figures in
journal/ephemeral-nodes.md. Its user must be able to open /dev/fuse.
"""

import argparse
import json
import random
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

EXPIRY_SECONDS = 10
PLATE_BYTES = 1 << 20

# The arguments are the binary, the token, an address, an empty folder and the frame's number.
NODE = """
mount -t tmpfs -o size=512m none "$4" && cd "$4" && mkdir drive || exit
"$1" join "$2" --listen "$3:7702" --data data > /dev/null || exit
"$1" mount drive --data data --cache 32MiB 2> log & mount=$!
until test -e drive/show/plate; do kill -0 $mount || exit; sleep 0.02; done
cat drive/show/plate > plate || exit
echo read
(echo "$5"; cat plate) > frame
dd if=frame of="drive/show/out/f.$5.exr" bs=2M status=none || { cat log >&2; exit 1; }
echo saved
kill $mount; wait $mount || { cat log >&2; exit 1; }
echo left
"""
CONTAINER = "unshare --user --map-root-user --mount --pid --mount-proc --fork --kill-child"


@dataclass
class Life:
    number: int
    killed_after: str | None
    seconds: dict[str, float]


def run(*command: object) -> str:
    return subprocess.check_output([str(it) for it in command], text=True)


def live(binary: str, token: str, empty: Path, number: int) -> Life:
    chance = random.Random(number)
    life = Life(number, chance.choice(["read", "saved", *[None] * 6]), {})
    address = f"127.199.{number // 250}.{number % 250 + 1}"
    arguments = [binary, token, address, str(empty), str(number)]
    command = [*CONTAINER.split(), "sh", "-c", NODE, "node", *arguments]
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
        assert node.stdout
        for line in node.stdout:
            life.seconds[line.strip()] = time.monotonic() - began
            if line.strip() == life.killed_after:
                time.sleep(chance.uniform(0, 0.05) if life.killed_after == "read" else 0)
                node.kill()
    assert (life.killed_after or "left") in life.seconds, f"node {number} failed: {life}"
    return life


def night(binary: str, top: Path, nodes: int, at_once: int) -> None:
    hub, show = ("--data", top / "disks/hub-1/data"), top / "mounts/soho-1/show"
    plate = random.Random(0).randbytes(PLATE_BYTES)
    (show / "out").mkdir(parents=True)
    (show / "plate").write_bytes(plate)
    run(binary, "sync", show, "--archived")
    (top / "empty").mkdir()
    invite = f"invite --office farm --ephemeral --expire-after {EXPIRY_SECONDS}s --all-projects"
    token = json.loads(run(binary, *invite.split(), "--json", *hub))["token"]

    url = re.findall(r"http://[0-9.:]+", (top / "logs/hub-1.log").read_text())[-1]
    link = re.findall(r"http://\S+", run(binary, "admin", "sign-in", "--url", url, *hub))[0]
    browser = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor()
    )
    browser.open(link).close()

    def listed() -> int:
        with browser.open(url) as page:
            assert "Healthy" in page.read().decode(), "the console is not healthy"
        machines = json.loads(run(binary, "admin", "machines", "--json", *hub))
        return sum(it["ephemeral"] for it in machines)

    began, most = time.monotonic(), listed()
    with ThreadPoolExecutor(at_once) as pool:
        started = [pool.submit(live, binary, token, top / "empty", it) for it in range(nodes)]
        while not all(it.done() for it in started):
            most = max(most, listed())
            time.sleep(0.5)
    lives, ended = [it.result() for it in started], time.monotonic()
    while listed():
        assert time.monotonic() < ended + 3 * EXPIRY_SECONDS, "some nodes never expired"
        time.sleep(0.5)
    tidy_seconds = time.monotonic() - ended

    run(binary, "sync", show)
    for life in lives:
        frame = show / f"out/f.{life.number}.exr"
        if "saved" in life.seconds or (frame.exists() and frame.stat().st_size):
            assert frame.read_bytes() == f"{life.number}\n".encode() + plate, f"{frame} differs"
    assert json.loads(run(binary, "conflicts", "--json", show)) == []
    assert len(json.loads(run(binary, "admin", "machines", "--departed", "--json", *hub))) == nodes

    killed = sum(it.killed_after is not None for it in lives)
    print(f"{nodes} nodes in {ended - began:.0f} s, {killed} killed, {most} listed at most")
    print(f"none listed {tidy_seconds:.0f} s after the last; every saved frame is whole")
    for step in ["read", "saved", "left"]:
        times = [it.seconds[step] for it in lives if step in it.seconds]
        print(f"{step} after {statistics.median(times):.2f} s, and {max(times):.2f} s at worst")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=500)
    parser.add_argument("--at-once", type=int, default=20)
    asked = parser.parse_args()
    binary, top = str(Path(asked.binary).resolve()), Path(tempfile.mkdtemp(prefix="lab-"))
    try:
        studio = "--offices soho=1 --cache 256MiB --hub-arg=--console=127.0.0.1:0"
        run(binary, "lab", "up", "--dir", top, *studio.split())
        night(binary, top, asked.nodes, asked.at_once)
    finally:
        run(binary, "lab", "down", "--dir", top)
        shutil.rmtree(top)


if __name__ == "__main__":
    main()
