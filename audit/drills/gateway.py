"""Two people behind one Samba gateway, which has the configuration that is shipped."""

import subprocess
from functools import partial
from pathlib import Path

from command import rushes
from drills.kit import LONG, A, Drill, drill, history

# Accounts that every Debian machine has.
ANN, BOB = "daemon", "bin"
PASSWORD = "only for this drill"
SHIPPED = Path(__file__).parents[2] / "packaging/smb.conf"
FOLDERS = ["private dir", "ncalrpc dir"]
FOLDERS += [f"{kind} directory" for kind in ("lock", "state", "cache", "pid")]


@drill("--namespaces", "--mount-arg=--allow-other", offices="soho=1,leith=1", part=LONG)
def people_behind_a_gateway_conflict(d: Drill) -> None:
    d.open_to_all()
    settings, local = d.scratch / "smb.conf", d.scratch / "local"
    lines = [SHIPPED.read_text(), f"path = {d.a}", f"valid users = {ANN} {BOB}", "[global]"]
    lines += ["interfaces = 127.0.0.1", "bind interfaces only = yes", "disable netbios = yes"]
    lines += [f"log file = {d.scratch}/log", *(f"{each} = {d.scratch}" for each in FOLDERS)]
    settings.write_text("\n".join(lines))
    for user in (ANN, BOB):
        adding = ["smbpasswd", "-c", str(settings), "-s", "-a", user]
        subprocess.run(
            adding, input=f"{PASSWORD}\n" * 2, text=True, check=True, capture_output=True
        )

    def ask(user: str, commands: str) -> bool:
        words = ["smbclient", "//127.0.0.1/rushes", f"-s{settings}", f"-U{user}%{PASSWORD}"]
        done = subprocess.run([*d.host.inside(A), *words, "-c", commands], capture_output=True)
        return done.returncode == 0

    def load(user: str, name: str) -> None:
        d.expect(f"{user} loads {name}", partial(ask, user, f"get {name} {local}"), True)

    def save(user: str, name: str, style: str) -> None:
        local.write_text(user)
        commands = style.replace("NAME", name).replace("put", f"put {local}")
        d.expect(f"{user} saves {name}", partial(ask, user, commands), True)
        d.sync()

    styles = ["put NAME", "put new.tmp; rename new.tmp NAME -f", "del NAME; put NAME"]
    server = ["/usr/sbin/smbd", "--foreground", "--no-process-group", f"-s{settings}"]
    with subprocess.Popen(
        [*d.host.inside(A), *server], stdin=subprocess.DEVNULL, start_new_session=True
    ) as smbd:
        try:
            d.soon("it serves", partial(ask, ANN, "ls"), True)
            for number, style in enumerate(styles):
                for rival in (BOB, "colleague"):
                    name = f"{rival}{number}"
                    (d.c / name).write_text("c1")
                    d.sync()
                    load(ANN, name)
                    if rival == BOB:
                        load(BOB, name)
                        save(BOB, name, style)
                    else:
                        (d.c / name).write_text(rival)
                        d.sync()
                        load(BOB, name)
                    save(ANN, name, style)
                    versions = ["saved c1", f"saved {rival}", f"side {ANN}"]
                    d.expect(f"{style} after {rival}", partial(history, d.c / name), versions)
                    rushes("resolve", d.c / name, "--keep=current")
        finally:
            smbd.terminate()
