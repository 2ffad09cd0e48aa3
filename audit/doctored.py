"""A correct record for the tests to doctor."""

import unittest
from datetime import UTC, datetime

import content
import layout
from check import violations
from evidence import Evidence
from record import Call, Json

PATH = "booked/a/f0.dat"


def hub_time(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()


class DoctoredRecords(unittest.TestCase):
    """Ann saves twice. Ben saves from her first version, which is a conflict, and reads."""

    def setUp(self) -> None:
        self.logs: dict[tuple[str, int], list[Call]] = {}
        self.versions: list[Json] = []
        self.path, self.live = PATH, True
        self.open_sides: list[Json] = []
        self.losses: list[Json] = []
        self.earlier_files: list[Json] = []
        self.verification = {"unarchived": 0, "damaged": 0}
        self.first = self.commit(self.save("ann", None), "saved", 10)
        self.read("ben", self.first)
        self.second = self.commit(self.save("ann", self.first), "saved", 20)
        self.side = self.commit(self.save("ben", self.first), "side", 30)
        self.read("ben", self.side)
        self.read("ben", self.second)

    def call(self, machine: str, action: str, path: str = PATH, disk: int = 0) -> Call:
        log = self.logs.setdefault((machine, disk), [])
        log.append(Call(f"{machine}.{disk}.{len(log)}", machine, disk, action, path, ended_s=0))
        return log[-1]

    def save(self, machine: str, base: str | None, disk: int = 0) -> Call:
        call = self.call(machine, "save", self.path, disk)
        call.arguments = {"style": "truncate", "base": base, "size": 100}
        call.result = {"written_s": 0}
        return call

    def read(self, machine: str, found: str | None, action: str = "read") -> None:
        self.call(machine, action).result["content"] = found

    def commit(self, save: Call, kind: str, at_s: float) -> str:
        version = {"version": len(self.versions) + 1, "kind": kind, "time": hub_time(at_s)}
        self.versions.append(version | {"workstation": save.machine, "content": save.id})
        return save.id

    def reserve(self, machine: str, scope: str, number: int, at_s: float, disk: int = 0) -> None:
        call = self.call(machine, "reserve", scope, disk)
        call.arguments["term_s"] = 10
        times = {"since": hub_time(at_s), "until": hub_time(at_s + 10)}
        call.result["answer"] = times | {"number": number}

    def history(self) -> Json:
        return {"path": self.path, "live": self.live, "versions": self.versions}

    def begin_file(self, path: str) -> None:
        self.earlier_files.append(self.history())
        self.path, self.versions = path, []

    def deleted_file(self) -> str:
        """Ann makes a file and Ben deletes it. Returns its content."""
        self.begin_file(layout.SLOW[0])
        base = self.commit(self.save("ann", None), "saved", 40)
        unlink = self.save("ben", base)
        unlink.arguments["style"], unlink.ended_s = "unlink", None
        self.commit(unlink, "deleted", 41)
        self.versions[-1]["content"] = None
        return base

    def resolve(self, machine: str, keep: str = "current") -> None:
        call = self.call(machine, "resolve", self.path)
        call.arguments["flags"], call.result["answer"] = ["--keep", keep], [self.path]

    def commit_half(self, save: Call, kind: str, at_s: float) -> None:
        save.ended_s = None
        self.commit(save, kind, at_s)
        self.versions[-1]["content"] = content.identify(content.make(save.id, 200)[:100])

    def early_backup(self) -> tuple[Call, Call]:
        """Ann saves, and is killed in her next save, whose backup is committed before the first."""
        copied = self.save("ann", self.second)
        self.commit(copied, "saved", 40)
        killed = self.save("ann", copied.id)
        killed.arguments["style"], killed.ended_s = "rename-away", None
        self.begin_file(f"{PATH}.{killed.id}~")
        self.commit(copied, "saved", 39.999)
        return copied, killed

    def created_during_a_slow_save(self) -> Call:
        """Cat moves Ann's second save away unread, and Dan creates the name before she does."""
        refill = self.save("cat", self.first)
        refill.arguments["style"], refill.ended_s = "rename-away", 3
        self.path = f"{PATH}.{refill.id}~"
        self.begin_file(PATH)
        self.commit(self.save("dan", None), "saved", 40)
        self.commit(refill, "side", 41)
        return refill

    def put_back(self, machine: str, kept_s: float) -> None:
        self.losses = [{"machine": machine, "disk": 0, "kept_s": kept_s, "lost_s": 9}]

    def expect(self, *promises: str) -> None:
        survey = {"histories": [*self.earlier_files, self.history()], "open_sides": self.open_sides}
        found = violations(
            Evidence(list(self.logs.values()), survey, self.verification, self.losses)
        )
        self.assertEqual(set(found), set(promises), found)
