"""Makes the project that the recorders work in."""

import argparse
from pathlib import Path

import layout
from command import rushes


def prepare(project: Path) -> None:
    for folder in layout.FOLDERS:
        (project / folder).mkdir(parents=True)
    for path in (layout.LOCKED, *layout.TURNS.values()):
        (project / path).with_name(layout.GUARD).touch()
    rushes("sync", project)


if __name__ == "__main__":
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("project", type=Path)
    prepare(flags.parse_args().project)
