"""Each rival: set up in an empty lab, then timed while every reader fetches the footage at once.

Every reader's bytes are checked by `rushes lab read`. Each function returns the slowest one's time.
"""

import json
import secrets
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from lab import Argument, Lab, Process, wait_until

PORT = 8000
DEBIAN_PYTHON = "/usr/bin/python3"
"""The one that can import Debian's libtorrent."""


def program(name: str) -> str:
    path = shutil.which(name)
    if path is None:
        raise FileNotFoundError(f"{name} is missing: scripts/compare installs it")
    return path


def starting_time(lab: Lab) -> float:
    return time.time() + 1 + 0.03 * len(lab.readers)


def read_command(lab: Lab, folder: Path, start: float) -> list[Argument]:
    flags = [*lab.setup.sequence_flags(), f"--start-at={start}", "--json"]
    return [lab.setup.rushes, "lab", "read", folder, *flags]


def slowest(lab: Lab, readers: list[Process]) -> float:
    return max(float(json.loads(lab.output(reader))["seconds"]) for reader in readers)


def check_copies(lab: Lab) -> None:
    now = time.time()
    slowest(
        lab, [lab.spawn(reader, *read_command(lab, reader.disk, now)) for reader in lab.readers]
    )


def rclone_mount(lab: Lab) -> float:
    """A mount on every machine, each with a full cache, over one MinIO."""
    user, password = "rivals", secrets.token_hex()
    address = f"{lab.origin.ip}:{PORT}"
    minio = {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password, "HOME": str(lab.origin.disk)}
    minio |= {"MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_BROWSER": "off"}
    serve: list[Argument] = ["server", lab.origin.disk / "minio", "--address", address, "--quiet"]
    lab.spawn(lab.origin, program("minio"), *serve, environment=minio)
    lab.wait_for_port(lab.origin, PORT)

    rclone = [program("rclone"), "--config=/dev/null"]
    remote = {
        "RCLONE_S3_PROVIDER": "Minio",
        "RCLONE_S3_ENDPOINT": f"http://{address}",
        "RCLONE_S3_ACCESS_KEY_ID": user,
        "RCLONE_S3_SECRET_ACCESS_KEY": password,
    }
    film = ":s3:film"
    if lab.setup.pictures:
        remote |= {"RCLONE_COMPRESS_REMOTE": film, "RCLONE_COMPRESS_MODE": "gzip"}
        remote |= {"RCLONE_COMPRESS_LEVEL": "-1"}
        film = ":compress:"
    lab.output(lab.spawn(lab.origin, *rclone, "copy", lab.footage, film, environment=remote))
    for reader in lab.readers:
        cache = ["--vfs-cache-mode=full", f"--cache-dir={reader.disk}"]
        lab.spawn(reader, *rclone, "mount", film, reader.mount, *cache, environment=remote)
    wait_until("rclone mounts", lambda: all(reader.mount.is_mount() for reader in lab.readers))
    start = starting_time(lab)
    reads = [lab.spawn(reader, *read_command(lab, reader.mount, start)) for reader in lab.readers]
    return slowest(lab, reads)


def cache_box(lab: Lab) -> float:
    """One Varnish in the office, caching in memory, on a port like any other.

    Each reader downloads the file by plain HTTP, and it is checked once the clock has stopped.
    """
    origin = f"{lab.origin.ip}:{PORT}"
    served, name, unzip = lab.footage, lab.setup.movie, ""
    if lab.setup.pictures:
        # Compressed beforehand, so that it crosses the uplink and the box's port that way.
        served, name, unzip = lab.origin.disk / "zipped", "movie.gz", "| pigz -d"
        served.mkdir()
        with (served / name).open("wb") as zipped:
            subprocess.run(["pigz", "-c", lab.footage / lab.setup.movie], stdout=zipped, check=True)
    serve: list[Argument] = ["--config=/dev/null", "serve", "http", served, "--addr", origin]
    lab.spawn(lab.origin, program("rclone"), *serve)
    box = f"{lab.box.ip}:{PORT}"
    cache = ["-s", f"malloc,{2 * lab.setup.size_bytes}", "-t", "3600", "-n", str(lab.box.disk)]
    lab.spawn(lab.box, program("varnishd"), "-j", "none", "-F", "-a", box, "-b", origin, *cache)
    lab.wait_for_port(lab.origin, PORT)
    lab.output(lab.spawn(lab.box, program("varnishadm"), "-t", 60, "-n", lab.box.disk, "status"))

    start = starting_time(lab) + 2
    fetches = []
    for reader in lab.readers:
        fetch = f'sleep {start - time.time()}; curl -fsS http://{box}/{name} {unzip} > "$1"'
        fetches.append(lab.spawn(reader, "sh", "-c", fetch, "sh", reader.disk / lab.setup.movie))
    for process in fetches:
        lab.output(process)
    seconds = time.time() - start
    check_copies(lab)
    return seconds


def torrent(lab: Lab) -> float:
    """One seed and a full mesh. The file arrives out of order, and is checked once it is whole."""
    peer: list[Argument] = [DEBIAN_PYTHON, Path(__file__).with_name("torrent_peer.py")]
    metadata = lab.folder / "footage.torrent"
    lab.output(lab.spawn(lab.origin, *peer, "describe", metadata, lab.footage / lab.setup.movie))
    peers: list[Process] = []
    earlier: list[str] = []
    for machine in [lab.origin, *lab.readers]:
        folder = lab.footage if machine is lab.origin else machine.disk
        peers.append(lab.spawn(machine, *peer, "share", metadata, folder, machine.ip, *earlier))
        earlier.append(machine.ip)

    def next_line(process: Process) -> str:
        assert process.stdout is not None
        return process.stdout.readline() or lab.output(process)

    for process in peers:
        next_line(process)
    start = starting_time(lab)
    for process in peers[1:]:
        print(start, file=process.stdin, flush=True)
    seconds = max(float(next_line(process)) for process in peers[1:])
    check_copies(lab)
    return seconds


RIVALS: dict[str, Callable[[Lab], float]] = {
    "varnish": cache_box,
    "libtorrent": torrent,
    "rclone": rclone_mount,
}
