"""Scripted faults and commands, each on a lab of its own. Importing this lists them in `DRILLS`."""

from drills import (
    access,
    bucket,
    console,
    copies,
    damage,
    gateway,
    going_back,
    growing,
    names,
    notices,
    outages,
    reading,
    recoveries,
    replicas,
    tools,
    upgrade,
    watching,
    wire,
)
from drills.kit import DRILLS

TOPICS = [
    *(access, bucket, console, copies, damage, gateway, going_back, growing, names, notices),
    *(outages, reading, recoveries, replicas, tools, upgrade, watching, wire),
]
__all__ = ["DRILLS"]
