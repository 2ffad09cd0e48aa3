"""Each test doctors a correct record of `witness` or `salvage` in one way."""

from checks.witnessed import OLDER, WHOLE
from doctored import hub_time
from record import Call, Json
from test_trials import Doctored

PATH, BESIDE = "ann/f0.dat", "ann/f0 (recovered, ann 1).dat"


def version(kind: str, machine: str, content: str | None, at_s: float = 0) -> Json:
    found = {"kind": kind, "workstation": machine, "content": content}
    return found | {"version": 1, "time": hub_time(at_s)}


class Disaster(Doctored):
    """Ann saves and syncs before the mark and after it, and reserves. A machine is revoked."""

    BUCKET = WHOLE

    def setUp(self) -> None:
        super().setUp()
        self.now_s = 0
        self.first = self.do("clerk", "ann", "save", PATH)
        self.do("clerk", "ann", "sync")
        self.do(self.BUCKET, "admin", "mark")
        self.second = self.do("clerk", "ann", "save", PATH)
        self.sync = self.do("clerk", "ann", "sync")
        self.do("clerk", "ann", "reserve", "ann/d").result["until"] = "noon"
        self.do("admin", "admin", "revoke", "spare")
        self.do(self.BUCKET, "admin", "destroy")
        self.found = self.do("admin", "admin", "survey").result
        self.found |= {"clerks": {}, "machines": [], "reservations": {"ann/d": "noon"}}
        self.view = self.do("clerk", "ben", "final-view")
        self.view.result = {"files": {}, "notices": []}
        self.keep(PATH, self.first, self.second)

    def do(self, role: str, machine: str, action: str, path: str = "") -> Call:
        call = self.call(role, machine, action, path)
        self.now_s += 1
        call.started_s = call.ended_s = self.now_s
        return call

    def keep(self, path: str, *saves: Call) -> None:
        self.found["clerks"][path] = [version("saved", "ann", save.id) for save in saves]
        self.view.result["files"][path] = saves[-1].id

    def tell(self, path: str, text: str) -> None:
        self.view.result["notices"].append({"path": f"/{path}", "text": text})


class Witness(Disaster):
    def setUp(self) -> None:
        super().setUp()
        self.expect()

    def test_a_destroyed_machines_save_is_owed_once_synced_or_seen(self) -> None:
        self.keep(PATH, self.first)
        self.expect("witness")
        self.sync.error = "timed out"
        self.expect()
        self.do("clerk", "ben", "look", PATH).result["content"] = self.second.id
        self.expect("witness")

    def test_a_survivors_save_is_always_owed(self) -> None:
        self.do("clerk", "ben", "save", "ben/f0.dat")
        self.expect("witness")

    def test_a_save_comes_twice_or_out_of_turn(self) -> None:
        for saves in ([self.second, self.first], [self.first, self.second, self.second]):
            self.keep(PATH, *saves)
            self.expect("witness")

    def test_a_needless_salvage(self) -> None:
        self.keep(BESIDE, self.second)
        self.expect("witness")

    def test_a_needless_alarm(self) -> None:
        self.tell("", "has gone back in time")
        self.expect("witness")

    def test_a_reservation_is_forgotten(self) -> None:
        self.found["reservations"].clear()
        self.expect("witness")

    def test_a_release_is_forgotten(self) -> None:
        self.do("clerk", "ann", "release", "ann/d")
        self.expect("witness")

    def test_a_revocation_is_forgotten(self) -> None:
        self.found["machines"].append("spare")
        self.expect("witness")

    def test_a_member_is_forgotten(self) -> None:
        self.do("admin", "admin", "join", "newcomer")
        self.expect("witness")

    def test_a_read_goes_back(self) -> None:
        for save in (self.second, self.first):
            self.do("clerk", "ben", "look", PATH).result["content"] = save.id
        self.expect("witness")

    def test_a_workstation_ends_unlike_the_hub(self) -> None:
        self.view.result["files"][PATH] = self.first.id
        self.expect("witness")

    def hold(self, machine: str, kind: str, from_s: float, until_s: float) -> Json:
        call = self.call("holder", machine, "hold", kind, kind=kind)
        call.result = {"from_s": from_s, "until_s": until_s}
        return call.result

    def test_two_holders(self) -> None:
        self.hold("ann", "flock", 1, 50)
        held = self.hold("ben", "flock", 50.5, 51)
        self.expect()
        held["from_s"] = 49.999
        self.expect("one-holder")

    def test_no_outage_excuses_a_lock_file(self) -> None:
        outage = self.hold("ann", "flock", 0, 29)
        for machine in ("ann", "ben"):
            self.hold(machine, "lock-file", 40, 41)
        self.expect("one-holder")
        outage["until_s"] = 31
        self.expect("one-holder")


class Salvage(Disaster):
    """Ann survives, and her second save is beside its file."""

    BUCKET = OLDER

    def setUp(self) -> None:
        super().setUp()
        self.view.machine = "ann"
        self.keep(PATH, self.first)
        self.keep(BESIDE, self.second)
        self.found["reservations"].clear()
        self.tell("", "has gone back in time")
        self.tell("ann/d", "had its reservation undone")
        self.expect()

    def forget(self, path: str) -> None:
        del self.found["clerks"][path], self.view.result["files"][path]

    def test_nobody_is_told(self) -> None:
        del self.view.result["notices"][0]
        self.expect("salvage")

    def test_a_reservation_goes_unlisted(self) -> None:
        del self.view.result["notices"][1]
        self.expect("salvage")

    def test_a_save_is_neither_back_nor_named(self) -> None:
        self.forget(BESIDE)
        self.expect("salvage")
        self.tell(PATH, "has lost its save of noon")
        self.expect()

    def test_a_save_comes_back_twice(self) -> None:
        self.keep(BESIDE, self.second, self.second)
        self.expect("salvage")

    def test_a_save_comes_back_over_its_file(self) -> None:
        self.forget(BESIDE)
        self.keep(PATH, self.first, self.second)
        self.expect("salvage")

    def test_a_save_on_a_lost_base_replaces_the_file(self) -> None:
        self.keep(PATH, self.first, self.do("clerk", "ann", "save", PATH))
        self.expect("salvage")

    def test_a_save_that_the_copy_had_is_gone(self) -> None:
        self.forget(PATH)
        self.keep(BESIDE, self.first, self.second)
        self.expect("salvage")


class Told(Disaster):
    """Ben replaces Ann's file unread, and she is told."""

    def setUp(self) -> None:
        super().setUp()
        self.versions = [version("saved", "ann", "a1", 10), version("saved", "ben", "b1", 20)]
        self.found["common"] = {"f.dat": self.versions}
        self.notices = [{"path": "/common/f.dat", "time": hub_time(20)}]
        self.do("intruder", "ann", "final-notices").result["notices"] = self.notices
        self.expect()

    def test_silence_needs_a_read_of_that_version_by_that_colleague(self) -> None:
        self.notices.clear()
        for machine, found in (("ben", "a0"), ("cat", "a1"), ("ben", "a1")):
            self.expect("never-untold")
            self.do("intruder", machine, "read", "f.dat").result["content"] = found
        self.expect()

    def test_an_untold_deletion(self) -> None:
        self.versions += [version("saved", "ann", "a2", 30), version("deleted", "cat", None, 40)]
        self.expect("never-untold")

    def test_a_notice_of_another_file(self) -> None:
        self.notices[0]["path"] = "/common/g.dat"
        self.expect("never-untold")
