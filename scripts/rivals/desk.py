"""Times one desk reading frames of noise: from a warm office, and from MooseFS's chunk servers.

The links are unshaped. Each client shares its cores with the reader, and the servers have the rest.
"""

import argparse
import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from lab import Argument, Lab, Machine, Setup, empty_lab, run, wait_until

CHUNK_SERVERS = 3
FRAME_BYTES = 35_000_000
MASTER_PORT, CHUNK_PORT = 9421, 9422


def on(cores: list[int]) -> list[Argument]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def rushes(setup: Setup, core_count: int, threads: list[int]) -> Iterator[float]:
    cases = [f"reads:{count}" for count in threads]
    flags = [f"--frames={setup.frames}", f"--frame-size={FRAME_BYTES}", f"--seed={setup.seed}"]
    flags += [f"--cores={core_count}", f"--case={','.join(cases)}"]
    report = json.loads(run(setup.rushes, "lab", "bench", "desk", "--json", *flags))
    return (report[f"{case} on {core_count} cores"]["gb_per_second"] for case in cases)


def start_servers(lab: Lab, root: Path, cores: list[int]) -> None:
    def serve(machine: Machine, program: str, port: int, **settings: Argument) -> None:
        settings |= {"WORKING_USER": "root", "WORKING_GROUP": "root", "DATA_PATH": machine.disk}
        settings["NICE_LEVEL"] = os.nice(0)
        file = machine.disk / "settings.cfg"
        file.write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
        lab.spawn(machine, *on(cores), root / "usr/sbin" / program, "-f", "-c", file, "start")
        lab.wait_for_port(machine, port)

    master = lab.box
    shutil.copy(root / "var/lib/mfs/metadata.mfs.empty", master.disk / "metadata.mfs")
    (exports := master.disk / "exports.cfg").write_text(f"{lab.readers[0].ip} / rw,maproot=0\n")
    hosts = {f"MATO{whom}_LISTEN_HOST": master.ip for whom in ["ML", "CS", "CL"]}
    serve(master, "mfsmaster", MASTER_PORT, EXPORTS_FILENAME=exports, **hosts)
    for server in lab.readers[1:]:
        (server.disk / "chunks").mkdir()
        (disks := server.disk / "disks.cfg").write_text(f"{server.disk / 'chunks'}\n")
        hosts = {"MASTER_HOST": master.ip, "CSSERV_LISTEN_HOST": server.ip}
        serve(server, "mfschunkserver", CHUNK_PORT, HDD_CONF_FILENAME=disks, **hosts)


def moosefs(setup: Setup, root: Path, core_count: int, threads: list[int]) -> Iterator[float]:
    cores = sorted(os.sched_getaffinity(0))
    with empty_lab(setup, 1 + CHUNK_SERVERS) as lab:
        start_servers(lab, root, cores[core_count:] or cores)
        desk, confined = lab.readers[0], on(cores[:core_count])

        def in_a_fresh_mount(verb: str, *flags: str) -> float:
            mount = [root / "usr/bin/mfsmount", desk.mount]
            client = lab.spawn(desk, *confined, *mount, "-f", "-H", lab.box.ip)
            wait_until("MooseFS is mounted", desk.mount.is_mount)
            words = ["lab", verb, str(desk.mount), "--json", *setup.sequence_flags(), *flags]
            report = json.loads(lab.output(lab.spawn(desk, *confined, setup.rushes, *words)))
            run("umount", desk.mount)
            client.wait()
            return setup.size_bytes / 1e9 / float(report["seconds"])

        in_a_fresh_mount("write")
        for count in threads:
            yield in_a_fresh_mount("read", f"--threads={count}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rushes", type=Path, required=True, help="the binary")
    parser.add_argument("--moosefs", type=Path, required=True, help="Debian's packages, unpacked")
    parser.add_argument("--frames", type=int, default=96, help="of 35 MB each")
    parser.add_argument("--cores", type=int, default=8, help="of the desk")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 4], help="of the reader")
    parser.add_argument("--rounds", type=int, default=1, help="runs of each system")
    options = parser.parse_args()

    size_bytes = options.frames * FRAME_BYTES
    for seed in range(1, options.rounds + 1):
        setup = Setup(options.rushes.resolve(), size_bytes, "", "", seed, frames=options.frames)
        for system, rates in [
            ("rushes", rushes(setup, options.cores, options.threads)),
            ("moosefs", moosefs(setup, options.moosefs, options.cores, options.threads)),
        ]:
            for count, rate in zip(options.threads, rates, strict=True):
                line = {"system": system, "threads": count, "gb_per_second": rate}
                print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
