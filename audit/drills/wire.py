"""What crosses the lab's own network and rests on its disks, and nonsense sent to its ports."""

import socket
import ssl
import subprocess
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random

from command import rushes
from drills.console import CONSOLE, signed_in
from drills.kit import HUB, MIB, STORE, A, B, Drill, digest, digests, drill

PEER = "soho-peer-1"
NAME, TEXT = "a-name-that-is-easy-to-find", b"a content that is easy to find"
CONTROL = b"this is sent in the clear"
CAPTURE = f"""
import socket, sys
tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
tap.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
print(flush=True)
with open(sys.argv[1], "wb", 0) as file:
    while {CONTROL!r} not in (packet := tap.recv(1 << 20)):
        file.write(packet)
"""
SEND = f"""
import socket, sys
socket.socket(type=socket.SOCK_DGRAM).sendto({CONTROL!r}, (sys.argv[1], 9))
"""


@drill("--namespaces", "--peers=soho=1", hubs=3)
def only_members_can_read(d: Drill) -> None:
    """Each capture ends when it meets a message in the clear, which shows that it could."""
    tapped, chance = [HUB, STORE, A, PEER], Random(d.host.seed)
    taps = [
        subprocess.Popen(
            [*d.host.inside(node), sys.executable, "-c", CAPTURE, d.scratch / node],
            stdout=subprocess.PIPE,
        )
        for node in tapped
    ]
    try:
        for tap in taps:
            assert tap.stdout
            tap.stdout.readline()
        large = b"".join(TEXT + chance.randbytes(4096) for _ in range(2500))
        saved = {f"{NAME}.small": TEXT, f"{NAME}.large": large}
        for name, data in saved.items():
            (d.a / name).write_bytes(data)
        d.sync()
        rushes("warm", d.b)
        for top in (d.b, d.c):
            d.expect("a read", partial(digests, top), {n: digest(v) for n, v in saved.items()})
        d.host.on(HUB, "hub", "backup")
        for node, tap in zip(tapped, taps, strict=True):
            host = d.host.node(node)["address"].rpartition(":")[0]
            subprocess.run([*d.host.inside(B), sys.executable, "-c", SEND, host], check=True)
            d.expect(f"the capture at {node} ends", partial(tap.wait, 30), 0)
    finally:
        for tap in taps:
            tap.kill()

    def revealing(folder: Path) -> list[str]:
        found = {str(path): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
        return [path for path, data in found.items() if TEXT in data or NAME.encode() in data]

    d.expect("the captures", partial(revealing, d.scratch), [])
    d.expect("they saw the save", lambda: (d.scratch / STORE).stat().st_size > len(large) / 2, True)
    for node in (STORE, PEER):
        d.expect(f"the disk of {node}", partial(revealing, d.host.data(node).parent), [])


def _address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def _turns_away_a_stranger(address: tuple[str, int], protocol: str) -> bool:
    """Whether a client with no certificate is told why, and then cut off."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    names = [f"{protocol}/{version}" for version in range(1, 10)]
    release = rushes("--version").split()[1].partition(".")[0]
    context.set_alpn_protocols([*names, *(f"{name}@{release}" for name in names)])
    with context.wrap_socket(socket.create_connection(address, timeout=20)) as link:
        return b"not enrolled" in b"".join(iter(partial(link.recv, 4096), b""))


@drill(CONSOLE, offices="soho=2")
def nonsense_is_refused(d: Drill) -> None:
    chance, browser = Random(d.host.seed), signed_in(d, HUB)
    addresses = {node: _address(d.host.node(node)["address"]) for node in (HUB, STORE, A)}
    for node, protocol in ((HUB, "hub"), (HUB, "replica"), (STORE, "store"), (A, "peers")):
        stranger = partial(_turns_away_a_stranger, addresses[node], f"rushes-{protocol}")
        d.expect(f"{protocol} with no certificate", stranger, True)
    starts = [b"", b"\xff" * 8, b"\x16\x03\x01\xff\xff", b"POST /sign-in HTTP/1.1\r\nHost: "]
    junk = [start + chance.randbytes(size) for start in starts for size in (0, 3, 1400, 9 * MIB)]
    for data in junk:
        for address in [*addresses.values(), _address(browser.address)]:
            with suppress(OSError), socket.create_connection(address, timeout=5) as link:
                link.sendall(data)
        with socket.socket(type=socket.SOCK_DGRAM) as gossip:
            gossip.sendto(data[:60_000], addresses[A])
        with suppress(OSError), socket.socket(socket.AF_UNIX) as control:
            control.settimeout(5)
            control.connect(str(d.host.data(A) / "control"))
            control.sendall(data)
    token = d.host.on(HUB, "invite", "--office=soho").strip()
    for number, wrong in enumerate(["x", token[:-1], token[:20], token + "a" * 100_000]):
        d.refused("join", wrong, "--data", d.scratch / str(number))
    for words in (["reserve", "--for=9999999999y"], ["restore", f"--version={2**64 - 1}"]):
        done = subprocess.run(["rushes", *words, d.a], capture_output=True)
        d.expect(words[1], partial(bool, done.returncode in (1, 2) and done.stderr), True)
    (d.a / "f").write_text("a1")
    d.sync()
    d.expect("a save", (d.b / "f").read_text, "a1")
    d.expect("the console", browser.is_admitted, True)
    logs = (d.host.folder / "logs").iterdir()
    d.expect("panics", lambda: [log.name for log in logs if b"panicked" in log.read_bytes()], [])
