#!/usr/bin/env python3
"""`lab.py RUSHES crowd|single SETTING...` runs a benchmark under each setting, such as BLOCK_KIB=256."""

import json
import os
import subprocess
import sys

ARGUMENTS = {
    "crowd": "--readers 80 --size 128MiB --uplink 250mbit --lan 2.5gbit --tmpfs"
    " --case file,frames+bystander --rounds 2",
    "single": "--size 512MiB --files 200",
}
CROWD = """slowest_over_floor uplink_over_one_copy busiest_upload_over_size
slowest_first_byte_seconds longest_gap_seconds cpu_seconds_per_gb_read store_cpu_seconds
peak_memory_mib machine_busy_fraction bystander_reads bystander_seek_p50_ms bystander_seek_max_ms
bystander_small_file_p50_ms bystander_small_file_max_ms""".split()
SINGLE = """large_write_gb_per_second large_write_until_archived_gb_per_second
writing_peak_memory_mib cold_read_gb_per_second cold_read_cpu_seconds_per_gb
cold_read_peak_memory_mib cached_read_gb_per_second cached_read_cpu_seconds_per_gb
cold_4kib_read_p50_ms cold_4kib_read_most_mib_moved""".split()


def show(values):
    return " ".join("-" if value is None else f"{value:.4g}" for value in values)


rushes, bench, *settings = sys.argv[1:]
if bench == "single":
    print(*SINGLE)
for setting in settings:
    name, value = setting.split("=")
    run = subprocess.run(
        ["timeout", "120", rushes, "lab", "bench", bench, "--json", *ARGUMENTS[bench].split()],
        env={**os.environ, f"RUSHES_TRIAL_{name}": value},
        capture_output=True,
        text=True,
    )
    if run.returncode:
        print(setting, "failed:", run.returncode, run.stderr[-400:])
        continue
    report = json.loads(run.stdout)
    if bench == "single":
        print(setting, show(report.get(figure) for figure in SINGLE))
        continue
    print(setting, "floor", show([report["floor_seconds"]]))
    for case in "file", "frames+bystander":
        print(case)
        for figure in CROWD:
            if rounds := report[case].get(f"{figure}_rounds"):
                print("", figure, show(rounds))
