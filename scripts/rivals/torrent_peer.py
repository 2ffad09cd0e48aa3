"""One libtorrent peer, tuned for a LAN, with every kind of discovery off.

    describe TORRENT FILE
    share TORRENT FOLDER OWN_IP [PEER_IP ...]

`share` prints a line when ready. Given peers, it then reads a start time, fetches from that moment,
and prints how long that took. It goes on serving until it is killed.
"""

import signal
import sys
import time
from pathlib import Path
from typing import Any

import libtorrent  # type: ignore[import-untyped, import-not-found, unused-ignore]

lt: Any = libtorrent
PORT = 6881
PIECE_BYTES = 1 << 20
POLL_SECONDS = 0.01
FETCH_SECONDS = 3600


def describe(torrent: Path, file: Path) -> None:
    files = lt.file_storage()
    lt.add_files(files, str(file))
    description = lt.create_torrent(files, PIECE_BYTES, lt.create_torrent.v1_only)
    lt.set_piece_hashes(description, str(file.parent))
    torrent.write_bytes(lt.bencode(description.generate()))


def share(torrent: Path, folder: Path, own_ip: str, peer_ips: list[str]) -> None:
    settings = lt.high_performance_seed()
    for feature in ["dht", "lsd", "upnp", "natpmp", "incoming_utp", "outgoing_utp"]:
        settings[f"enable_{feature}"] = False
    settings |= {
        "listen_interfaces": f"{own_ip}:{PORT}",
        "connection_speed": 500,
        "unchoke_slots_limit": -1,
        "aio_threads": 4,
    }
    session = lt.session(settings)
    parameters = lt.add_torrent_params()
    parameters.ti = lt.torrent_info(str(torrent))
    parameters.save_path = str(folder)
    parameters.flags &= ~(lt.torrent_flags.auto_managed | lt.torrent_flags.paused)
    handle = session.add_torrent(parameters)
    ready = lt.torrent_status.downloading if peer_ips else lt.torrent_status.seeding
    while handle.status().state != ready:
        time.sleep(POLL_SECONDS)
    print("ready", flush=True)

    if peer_ips:
        start = float(input())
        time.sleep(max(0.0, start - time.time()))
        for ip in peer_ips:
            handle.connect_peer((ip, PORT))
        while not handle.status().is_seeding:
            if time.time() - start > FETCH_SECONDS:
                raise TimeoutError("the torrent did not finish")
            time.sleep(POLL_SECONDS)
        print(time.time() - start, flush=True)
    signal.pause()


if __name__ == "__main__":
    verb, torrent, path, *addresses = sys.argv[1:]
    if verb == "describe":
        describe(Path(torrent), Path(path))
    else:
        share(Path(torrent), Path(path), addresses[0], addresses[1:])
