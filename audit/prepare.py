"""Makes the two projects that the scripts work in."""

import argparse
from pathlib import Path

import layout
import tallies
from command import rushes


def prepare(project: Path) -> None:
    for folder in layout.FOLDERS:
        (project / folder).mkdir(parents=True)
    for path in (layout.LOCKED, *layout.TURNS.values()):
        (project / path).with_name(layout.GUARD).touch()
    for folder in layout.TRIAL_FOLDERS:
        (layout.trials(project) / folder).mkdir(parents=True)
    for name in tallies.FILES:
        (layout.trials(project) / layout.TALLIES / name).write_text("start\n")
    rushes("sync", project.parent, "--archived")


if __name__ == "__main__":
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("project", type=Path)
    prepare(flags.parse_args().project)
