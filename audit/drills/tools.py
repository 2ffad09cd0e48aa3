"""`import` under faults, and commands that cannot do what they are asked."""

import os
import subprocess
from functools import partial
from pathlib import Path
from random import Random
from stat import S_IFIFO, S_IFREG

from command import report, rushes
from drills.kit import HUB, MIB, STORE, A, Drill, conflicts, digests, drill, history


def _described(folder: Path) -> dict[str, object]:
    def describe(path: Path) -> object:
        if path.is_symlink():
            return str(path.readlink())
        attributes = {key: os.getxattr(path, key).hex() for key in os.listxattr(path)}
        return [path.stat().st_mode, path.is_dir() or path.stat().st_mtime_ns, attributes]

    return {str(path.relative_to(folder)): describe(path) for path in folder.rglob("*")}


@drill(offices="soho=1,leith=1")
def an_import_is_whole_or_fails(d: Drill) -> None:
    source, chance = d.scratch / "show", Random(d.host.seed)
    for number in range(120):
        path = source / f"d{number % 7}/f{number}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(chance.randbytes(chance.choice([0, 100, 20_000, MIB])))
        path.chmod(chance.choice([0o444, 0o644, 0o755]))
    (source / "empty").mkdir(0o750)
    (source / "link").symlink_to("d0/f0")
    (source / "kept.tmp").write_text("work")
    words = ["import", source, d.a / "show", "--include-private"]
    d.lab("pause", STORE)
    with subprocess.Popen(["rushes", *map(str, words)], stderr=subprocess.DEVNULL) as first:
        d.soon("it has begun", lambda: report("status", d.a)["queued"] > 10, True)
        d.lab("kill", A)
        d.expect("it fails with its mount", lambda: first.wait(60) != 0, True)
    d.lab("resume", STORE)
    d.lab("start", A)
    d.expect("it resumes", lambda: report(*words)["problems"], [])
    d.lab("wipe", A)
    rushes("sync", d.c)
    d.expect("every byte", partial(digests, d.c / "show"), digests(source))
    d.expect("modes, times and links", partial(_described, d.c / "show"), _described(source))
    for name, kind in {"pipe": S_IFIFO, "KEPT.TMP": S_IFREG, ".notes.swp": S_IFREG}.items():
        os.mknod(source / name, kind | 0o644)
        d.refused("import", source, d.c / "show", "--include-private")
        (source / name).unlink()
    card, kept = d.scratch / "card", d.c / "show/kept.tmp"
    again = ["import", source, d.c / "show", "--include-private"]
    (source / "kept.tmp").write_text("later work")
    d.expect("it catches up", lambda: report(*again)["problems"], [])
    d.expect("a file that changed only at the source", kept.read_text, "later work")
    card.mkdir()
    (card / "kept.tmp").write_text("other work")
    d.refused("import", card, d.c / "show", "--include-private")
    d.expect("a different file", kept.read_text, "later work")
    d.expect("no conflict", partial(conflicts, d.c), [])
    kept.write_text("work on the drive")
    (source / "kept.tmp").write_text("work at the source")
    d.refused(*again)
    d.expect("a file that changed on both sides", kept.read_text, "work on the drive")
    rushes("sync", d.c)
    d.expect("its conflict", partial(conflicts, d.c), ["kept.tmp"])
    d.expect("the source's side", lambda: "side work at the source" in history(kept), True)


@drill(offices="soho=1")
def a_command_that_cannot_says_so(d: Drill) -> None:
    file = d.a / "f"
    file.write_text("a1")
    d.sync()
    for path in (d.a / "missing", d.scratch):
        for verb in ("history", "restore", "pin", "warm", "copies"):
            d.refused(verb, path)
        d.refused("reserve", path, "--for=1h")
    d.refused("restore", file, "--version=9")
    d.refused("resolve", file, "--keep=mine")
    d.refused("release", file)
    d.refused("import", d.scratch / "missing", d.a / "show")
    d.refused("export-queue", d.scratch / "queue", node=A)
    for words in (
        ["revoke", "nobody"],
        ["break", "/film/f"],
        ["grant", f"user-{A}", "no", "viewer"],
    ):
        d.refused("admin", *words, node=HUB)
    d.lab("stop", HUB)
    d.soon("online", lambda: report("status", d.a)["online"], False)
    file.write_text("a2")
    d.refused("sync", d.a, "--timeout=1s")
    for verb in ("history", "trash", "warm"):
        d.refused(verb, d.a if verb == "trash" else file)
    d.refused("reserve", file, "--for=1h")
    d.expect("safe", lambda: report("status", d.a)["safe_to_shut_down"], False)
    d.lab("kill", A)
    d.refused("status", d.a)
