"""Scripted faults and commands, each on a lab of its own. Importing this lists them in `DRILLS`."""

from drills import (
    access,
    console,
    copies,
    damage,
    gateway,
    names,
    outages,
    recoveries,
    replicas,
    tools,
    upgrade,
    wire,
)
from drills.kit import DRILLS

TOPICS = [
    *(access, console, copies, damage, gateway, names),
    *(outages, recoveries, replicas, tools, upgrade, wire),
]
__all__ = ["DRILLS"]
