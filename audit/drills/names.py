"""Odd names, symlinks, attributes, holes, huge folders, and the errno of each refusal."""

import os
import stat
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path

from command import report, rushes
from drills.kit import HUB, LONG, MIB, A, B, Drill, conflicts, drill, names, texts

ODD = ["a\nb", "-rf", "\x1b[2Jclear", "bell\a", "\u202etxt.exe", "x" * 255, "\U0001f3ac" * 63]
NOT_PLAIN = ["\x1b", "\a", "\u202e", "a\nb"]
MANY = 100_000


@drill(offices="soho=2")
def odd_names_stay_plain(d: Drill) -> None:
    """Each name gets a conflict, a reservation, a pin and a place in the trash."""
    (d.a / "gone").mkdir()
    for name in ODD:
        (d.a / name).write_text("a1")
        (d.a / "gone" / name).write_text("a1")
    d.sync()
    texts(d.b)
    for top, text in ((d.a, "a2"), (d.b, "b1")):
        for name in ODD:
            (top / name).write_text(text)
        d.sync()
    for name in ODD:
        (d.a / "gone" / name).unlink()
        rushes("reserve", d.b / name, "--for=1h")
    d.sync()
    d.expect("conflicts", partial(conflicts, d.a), sorted(ODD))
    d.expect("sides", lambda: sorted(texts(d.a).values()), ["a2"] * len(ODD) + ["b1"] * len(ODD))
    commands: list[list[object]] = [
        [v, d.b] for v in ("status", "conflicts", "reservations", "trash")
    ]
    commands += [["admin", v, "--data", d.host.data(HUB)] for v in ("audit", "reservations")]
    for name in ODD[:5]:
        commands += [["history", d.b / name], ["reserve", d.a / name, "--for=1h"]]
        commands += [["history", d.b / f"{name}-missing"], ["restore", d.b / "gone" / name]]
        commands += [["resolve", d.b / name, "--keep=both"], ["release", d.b / name]]
    for words in commands:
        done = subprocess.run(["rushes", *map(str, words)], capture_output=True, text=True)
        found = [sign for sign in NOT_PLAIN if sign in done.stdout + done.stderr]
        d.expect(ascii(words[:2]), found.copy, [])


@drill(offices="soho=2", part=LONG)
def odd_names_stay_plain_in_logs(d: Drill) -> None:
    odd_names_stay_plain(d)
    for node in (HUB, A, B):
        log = Path(d.host.node(node)["log"]).read_text()
        d.expect(f"the log of {node}", [sign for sign in NOT_PLAIN if sign in log].copy, [])


@drill(offices="soho=1,leith=1")
def links_attributes_and_holes_arrive(d: Drill) -> None:
    targets = {"near": "sparse", "nowhere": "../no/such", "long": "x/" * 2000, "loop": "loop"}
    for name, target in targets.items():
        (d.a / name).symlink_to(target)
    with (d.a / "sparse").open("wb") as file:
        file.seek(100 << 30)
        file.write(b"tail")
    attributes = {"user.empty": b"", "user.bytes": bytes(range(256)) * 200}
    (d.a / "d").mkdir()
    for name in ("sparse", "d"):
        for key, value in attributes.items():
            os.setxattr(d.a / name, key, value)
    (d.a / os.fsdecode(b"\xff\xfe")).write_text("a1")
    d.lab("kill", A)
    d.lab("start", A)
    d.sync()
    d.expect("links", lambda: {name: os.readlink(d.c / name) for name in targets}, targets)  # noqa: PTH115
    for path in (d.c / "sparse", d.c / "d"):
        found = {key: os.getxattr(path, key) for key in os.listxattr(path)}
        d.expect("attributes", partial(found.__eq__, attributes), True)
    d.expect("a name that is not UTF-8", (d.c / os.fsdecode(b"\xff\xfe")).read_text, "a1")
    with (d.c / "near").open("rb") as sparse:
        read = partial(os.pread, sparse.fileno(), 8)
        d.expect("its end", lambda: read((100 << 30) - 4).decode(), "\0\0\0\0tail")
        data_at = os.lseek(sparse.fileno(), 0, os.SEEK_DATA)
        d.expect("its hole", lambda: (100 << 30) - data_at <= 16 * MIB, True)


@drill(part=LONG)
def a_folder_of_many_names(d: Drill) -> None:
    every = [f"shot.{number:06}.exr" for number in range(MANY)]
    for name in every:
        (d.a / name).write_text(name)
    rushes("sync", d.a, timeout_s=600)
    d.sync()
    d.expect("the listing", lambda: names(d.c) == every, True)
    sample = every[::997]
    d.expect("a sample", lambda: [(d.c / name).read_text() for name in sample], sample)
    for name in sample:
        (d.c / name).unlink()
    d.sync()
    d.expect("after deletions", lambda: sorted(set(every) - set(names(d.a))), sample)
    # This desk has never listed the folder.
    reserved, scratch = d.b / every[1], d.b / "scratch"
    rushes("reserve", reserved, "--for=1h")
    d.lab("cut", B)
    d.soon("it is offline", lambda: report("status", d.b)["online"], False)
    d.expect("a reserved file is saved offline", lambda: scratch.write_text("new"), 3)
    d.expect("by a rename", lambda: scratch.replace(reserved).read_text(), "new")


@drill(part=LONG)
def a_cut_from_a_very_wide_folder(d: Drill) -> None:
    count = MANY // 9
    (d.c / "plate").mkdir()
    for number in range(count):
        (d.c / f"plate/{number}.exr").touch()
    (d.c / "cut.xml").write_text(
        "<xmeml><sequence><rate><timebase>24</timebase></rate><media><video><track><clipitem>"
        "<start>0</start><end>2</end><in>5000</in><out>5002</out><file>"
        f"<pathurl>plate/[0-{count - 1}].exr</pathurl><duration>{count}</duration>"
        "</file></clipitem></track></video></media></sequence></xmeml>"
    )
    rushes("sync", d.c, timeout_s=600)
    d.sync()
    rushes("pin", "--cut", d.b / "cut.xml")
    d.lab("cut", B)
    d.soon("it is offline", lambda: report("status", d.b)["online"], False)
    d.expect("a player finds the sequence", lambda: len(names(d.b / "plate")), count)


def _refuse(d: Drill) -> list[Path]:
    """Returns the paths at which changes were refused."""
    (d.a / "reserved/empty").mkdir(parents=True)
    for name in ("Shot", "f", "contested", "reserved/f"):
        (d.a / name).write_text("a1")
    d.sync()
    texts(d.b)
    for top in (d.a, d.b):
        (top / "contested").write_text("again")
        d.sync()
    rushes("reserve", d.a / "reserved", "--for=1h")
    d.sync()
    before, file = texts(d.a), d.b / "f"
    side = next(d.b.glob("contested (*"))
    version = Path(report("history", file)[0]["file"])

    def changes(path: Path) -> dict[str, Callable[[], object]]:
        return {
            "open": partial(os.open, path, os.O_WRONLY),
            "truncate": partial(os.truncate, path, 0),
            "rename": partial(path.rename, d.b / "g"),
            "rename over": partial(file.rename, path),
            "unlink": path.unlink,
            "chmod": partial(path.chmod, 0o600),
            "setxattr": partial(os.setxattr, path, "user.k", b"v"),
        }

    frozen = {d.b / "contested": "EBUSY", d.b / "reserved/f": "EBUSY", side: "EACCES"}
    for path, code in (frozen | {version: "EACCES"}).items():
        for what, change in changes(path).items():
            d.expect(f"{what} {path.name}", change, code)
    others: dict[str, tuple[Callable[[], object], str]] = {
        "reserved/new": ((d.b / "reserved/new").mkdir, "EBUSY"),
        "reserved/empty": ((d.b / "reserved/empty").rmdir, "EBUSY"),
        "shot": (partial((d.b / "shot").write_text, "b1"), "EEXIST"),
        "SHOT": (partial(file.rename, d.b / "SHOT"), "EEXIST"),
        "link": (partial(os.link, file, d.b / "link"), "EXDEV"),
        "pipe": (partial(os.mknod, d.b / "pipe", stat.S_IFIFO), "EPERM"),
        "f": (partial(os.setxattr, file, "trusted.k", b"v"), "ENOTSUP"),
        "Shot": (partial(os.truncate, d.b / "Shot", (8 << 40) + 1), "EFBIG"),
    }
    for name, (change, code) in others.items():
        d.expect(name, change, code)
    d.expect("a long name", (d.b / ("x" * 256)).touch, "ENAMETOOLONG")
    d.sync()
    for top in (d.a, d.b):
        d.expect("the tree", partial(texts, top), before)
    return [*frozen, *(d.b / name for name in others)]


def _expect_reasons(d: Drill, paths: list[Path]) -> None:
    told = [each["path"] for each in report("status", d.b)["notices"]]
    d.expect("with no reason", lambda: [path.name for path in paths if str(path) not in told], [])


@drill(offices="soho=2")
def refusals_give_their_errno(d: Drill) -> None:
    _refuse(d)
    _expect_reasons(d, [d.b / name for name in ("contested", "reserved/f", "reserved/new")])


@drill(offices="soho=2", part=LONG)
def every_refusal_has_a_reason(d: Drill) -> None:
    _expect_reasons(d, _refuse(d))
