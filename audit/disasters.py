"""Faults that destroy a hub's disks or take them back, and the manual's way out of each."""

import re
import shutil
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path

from command import CommandError
from lab import RECOVERY_S, STORES, Lab, eventually

Strike = Callable[[], None]


def await_whole_hub(lab: Lab) -> None:
    hubs = lab.named("hub")

    def whole() -> None:
        for hub in hubs:
            status = lab.admin(hub, "status")
            is_changing = status["waiting_for"] or status["learners"]
            if not status["leader"] or is_changing or sorted(status["voters"]) != hubs:
                raise CommandError(f"{hub} has not recovered: {status}")

    eventually(whole)


def where(lab: Lab, node: str) -> list[str]:
    address = lab.node(node)["address"]
    return ["--listen", address, "--advertise", address]


def _regrow(lab: Lab) -> None:
    """Starts the first replica, and joins the others to it from empty folders."""
    first, *others = lab.named("hub")
    lab.lab("start", first)

    def join(hub: str) -> None:
        token = lab.on(first, "invite", "--role=hub").strip()
        lab.on(hub, "join", token, f"--name={hub}", *where(lab, hub))

    for hub in others:
        eventually(partial(join, hub))
        lab.lab("start", hub)
    await_whole_hub(lab)


def copy_disk(lab: Lab, node: str, name: str = "earlier") -> Strike:
    """Returns how to kill the node and put the copy back."""
    data = lab.data(node)
    copy = data.with_name(name)
    lab.lab("kill", node)
    subprocess.run(["cp", "-a", "--sparse=always", data, copy], check=True)
    lab.lab("start", node)

    def put_back() -> None:
        lab.lab("kill", node)
        shutil.rmtree(data)
        copy.rename(data)

    return put_back


def restore(lab: Lab) -> Strike:
    """Every replica is lost, and the hub is restored from the bucket."""
    hubs, key = lab.named("hub"), lab.folder / "recovery-key"
    key.write_text(lab.on(hubs[0], "hub", "recovery-key"))
    eventually(lambda: lab.on(hubs[0], "hub", "backup"))

    def strike() -> None:
        lab.lab("wipe", *hubs)
        source = ["--store", lab.node(STORES[0])["address"], "--name", hubs[0]]
        lab.on(hubs[0], "hub", "restore", "--key-file", key, *source, *where(lab, hubs[0]))
        _regrow(lab)

    return strike


def lose_segment(lab: Lab) -> Strike:
    """Every replica is lost, and so is the log's last segment. The store that wrote it is not."""
    restore_hub = restore(lab)

    def strike() -> None:
        lab.lab("kill", *lab.named("hub"))
        max(lab.data(STORES[0]).with_name("bucket").glob("v1/log/*/*[0-9]")).unlink()
        restore_hub()

    return strike


def lose_bucket(lab: Lab) -> Strike:
    """Every replica is lost, and the bucket goes back to a copy. That does lose history."""
    restore_hub, stores = restore(lab), lab.named("store")
    bucket = lab.data(STORES[0]).with_name("bucket")
    copy = bucket.with_name("last-night")
    lab.lab("pause", *stores)
    subprocess.run(["cp", "-a", bucket, copy], check=True)
    lab.lab("resume", *stores)

    def strike() -> None:
        commands = {
            store: Path(f"/proc/{lab.node(store)['pid']}/cmdline").read_text().split("\0")[1:-1]
            for store in stores
        }
        lab.lab("kill", *lab.named("hub"), *stores)
        shutil.rmtree(bucket)
        copy.rename(bucket)
        accepting = [_accept_older_bucket(lab, store, commands[store]) for store in stores]
        restore_hub()
        for process in accepting:
            process.terminate()
        lab.wait(*accepting)
        lab.lab("start", *stores)

    return strike


def _accept_older_bucket(lab: Lab, store: str, words: list[str]) -> subprocess.Popen[bytes]:
    """Starts a store with the flag that its refusal shows."""
    command = [*lab.inside(store), "rushes", *words]
    refusal = subprocess.run(command, capture_output=True, text=True, timeout=RECOVERY_S).stderr
    flag = re.findall(r"--new-bucket \w+", refusal)[0].split()
    with Path(lab.node(store)["log"]).open("ab") as log:
        lab.scripts.append(subprocess.Popen([*command, *flag], stdout=log, stderr=log))
    return lab.scripts[-1]


def override(lab: Lab) -> Strike:
    """All that is left is an earlier disk of one replica, which goes on alone."""
    first, *others = lab.named("hub")
    put_back = copy_disk(lab, first)
    await_whole_hub(lab)

    def strike() -> None:
        if others:
            lab.lab("wipe", *others)
        put_back()
        lab.on(first, "hub", "override", "--alone", "--others-are-gone")
        _regrow(lab)

    return strike


def roll_back(lab: Lab) -> Strike:
    """One replica of several gets an earlier disk. No history may be lost."""
    first = lab.named("hub")[0]
    put_back = copy_disk(lab, first)
    await_whole_hub(lab)

    def strike() -> None:
        put_back()
        lab.lab("start", first)
        await_whole_hub(lab)

    return strike


# Each marks the hub's present state, and returns the fault. None may lose what came between.
DISASTERS: dict[str, Callable[[Lab], Strike]] = {
    "roll-back": roll_back,
    "restore": restore,
    "override": override,
    "lost-segment": lose_segment,
}
