"""The arguments that every workstation's script takes."""

import argparse
from pathlib import Path


def parser(description: str | None) -> argparse.ArgumentParser:
    flags = argparse.ArgumentParser(description=description)
    flags.add_argument("project", type=Path, help="the project's folder in this machine's mount")
    flags.add_argument("records", type=Path, help="a folder on a disk that no fault touches")
    flags.add_argument("machine", help="the workstation's name in the studio")
    flags.add_argument(
        "--disk", type=int, default=0, help="how often its disk was wiped or put back"
    )
    flags.add_argument("--seed", default="0")
    return flags
