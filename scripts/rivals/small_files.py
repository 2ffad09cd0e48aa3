"""Times `tar -x` and rsync of small files into Rushes, MooseFS or SeaweedFS, on unshaped links.

The rivals keep their defaults, so only Rushes has each file on a disk when it is closed.
"""

import argparse
import json
import os
import random
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from desk import start_servers
from lab import Argument, Setup, empty_lab, run, wait_until

FILES_PER_FOLDER = 10
FIRST_FILES = 50
FILER_PORT = 8888


@contextmanager
def rushes(setup: Setup, binary: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="rushes-rivals-") as folder:
        shape = ["--offices=soho=1", f"--binary={binary}", *setup.link_flags()]
        try:
            run(setup.rushes, "lab", "up", "--dir", folder, *shape)
            yield Path(folder, "mounts/soho-1")
        finally:
            run(setup.rushes, "lab", "down", "--dir", folder)


@contextmanager
def moosefs(setup: Setup, root: Path) -> Iterator[Path]:
    with empty_lab(setup, 2) as lab:
        start_servers(lab, root, sorted(os.sched_getaffinity(0)))
        desk = lab.readers[0]
        lab.spawn(desk, root / "usr/bin/mfsmount", desk.mount, "-f", "-H", lab.box.ip)
        wait_until("MooseFS is mounted", desk.mount.is_mount)
        yield desk.mount


@contextmanager
def seaweedfs(setup: Setup, weed: Path) -> Iterator[Path]:
    with empty_lab(setup, 1) as lab:
        box, desk = lab.box, lab.readers[0]
        server: list[Argument] = [f"-dir={box.disk}", f"-ip={box.ip}", "-filer", "-volume.max=20"]
        server += ["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=128"]
        lab.spawn(box, weed, "server", *server, f"-filer.localSocket={box.disk}/socket")
        lab.wait_for_port(box, FILER_PORT)
        client = [f"-dir={desk.mount}", f"-filer={box.ip}:{FILER_PORT}", f"-cacheDir={desk.disk}"]
        lab.spawn(desk, weed, "mount", *client, f"-localSocket={desk.disk}/socket")
        wait_until("SeaweedFS is mounted", desk.mount.is_mount)
        yield desk.mount


def make_tree(top: Path, files: int, chance: random.Random) -> None:
    """A few folders hold most of the files."""

    def crowded(folders: list[Path]) -> Path:
        return folders[int(len(folders) * chance.random() ** 2)]

    folders = [top]
    while len(folders) < files // FILES_PER_FOLDER:
        folders.append(crowded(folders) / chance.randbytes(5).hex())
    for number in range(files):
        folder = folders[number] if number < len(folders) else crowded(folders)
        folder.mkdir(parents=True, exist_ok=True)
        data = chance.randbytes(chance.randrange(250, 4000))
        (folder / f"{chance.randbytes(5).hex()}.usda").write_bytes(data)


def main() -> None:
    systems = {"rushes": rushes, "moosefs": moosefs, "seaweedfs": seaweedfs}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=systems)
    parser.add_argument("path", type=Path, help="its binary, or MooseFS's packages, unpacked")
    parser.add_argument("--rushes", type=Path, required=True, help="the binary that makes the lab")
    parser.add_argument("--files", type=int, default=2000, help="of up to 4 KB each")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    setup = Setup(options.rushes.resolve(), 1 << 20, "", "", options.seed)
    system = systems[options.system](setup, options.path.resolve())
    with tempfile.TemporaryDirectory() as scratch, system as mount:
        archive, seconds = Path(scratch, "tree.tar"), {}
        (project := mount / "project").mkdir()
        # The first writes wait until every server is ready.
        make_tree(project / "first", FIRST_FILES, random.Random(options.seed))
        for job in ["tar", "rsync"]:
            # Each has files of its own, since Rushes stores equal bytes once.
            tree, target = Path(scratch, job), project / job
            make_tree(tree, options.files, random.Random(f"{job} {options.seed}"))
            run("tar", "cf", archive, "-C", tree, ".")
            target.mkdir()
            if options.system == "rushes":
                run(options.path.resolve(), "sync", "--archived", project)
            os.sync()
            began = time.monotonic()
            if job == "tar":
                run("tar", "xf", archive, "-C", target)
            else:
                run("rsync", "-a", f"{tree}/", target)
            seconds[f"{job}_seconds"] = time.monotonic() - began
            run("diff", "-r", tree, target)
    print(json.dumps(seconds))


if __name__ == "__main__":
    main()
