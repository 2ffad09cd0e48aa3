"""The console, as a browser with no script sees it."""

import os
import re
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from command import rushes
from drills.access import SECRET, busy_project
from drills.kit import HUB, LONG, STORE, A, B, C, Drill, drill

CONSOLE = "--hub-arg=--console=127.0.0.1:0"
MARKUP = "<img src=x>\"'&"


class Browser:
    def __init__(self, d: Drill) -> None:
        log = Path(d.host.node(HUB)["log"]).read_text()
        self.address, self.cookie = re.findall(r"http://([0-9.:]+)", log)[-1], ""

    def get(self, path: str) -> tuple[int, str]:
        connection = HTTPConnection(self.address, timeout=30)
        connection.request("GET", path, headers={"Cookie": self.cookie})
        with connection.getresponse() as response:
            self.cookie = response.getheader("Set-Cookie", self.cookie).partition(";")[0]
            return response.status, response.read().decode()

    def is_admitted(self, path: str = "/files") -> bool:
        return self.get(path)[0] == 200

    def every_page(self, known: list[str]) -> dict[str, str]:
        pages, paths = {}, ["/", "/files", *known]
        while paths:
            if (path := paths.pop()) not in pages:
                pages[path] = self.get(path)[1]
                paths += re.findall(r'href="(/[^"]*)"', pages[path].replace("&amp;", "&"))
        return pages

    def health(self) -> str:
        return self.get("/")[1].partition("<span>Studio</span><strong>")[2].partition("<")[0]


def _link(d: Drill, node: str) -> str:
    link = urlsplit(d.host.on(node, "admin", "sign-in", "--url=http://console").strip())
    return f"{link.path}?{link.query}"


def signed_in(d: Drill, node: str) -> Browser:
    browser = Browser(d)
    browser.get(_link(d, node))
    return browser


@drill(CONSOLE)
def a_browser_has_its_users_rights(d: Drill) -> None:
    top = d.a.with_name(SECRET)
    busy_project(d, top)
    (d.a / MARKUP).write_text("a1")
    rushes("reserve", d.a / MARKUP, "--for=1h")
    d.sync()
    link, browser, second = _link(d, B), Browser(d), Browser(d)
    d.expect("before signing in", browser.is_admitted, False)
    browser.get(link)
    second.get(link)
    d.expect(
        "a code's two uses", lambda: [browser.is_admitted(), second.is_admitted()], [True, False]
    )
    pages = signed_in(d, HUB).every_page([])
    d.expect(
        "a name is shown", lambda: any("&lt;img src=x" in page for page in pages.values()), True
    )
    d.expect("as markup", lambda: [path for path in pages if "<img src=x" in pages[path]], [])

    def naming(word: str) -> list[str]:
        return [path for path, page in browser.every_page(list(pages)).items() if word in page]

    d.expect("a conflict", lambda: "/conflicts" in naming(f"contested-{SECRET}"), True)
    d.restrict(B, "viewer")
    d.expect("once the project is taken away", partial(naming, SECRET), [])
    for rights in ("on", "off"):
        d.admin("user", f"user-{B}", f"--admin={rights}")
        d.expect(f"as admin {rights}", partial(browser.is_admitted, "/audit"), rights == "on")
    d.admin("revoke", B)
    d.expect("once its machine is revoked", browser.is_admitted, False)


@drill(CONSOLE, offices="soho=16", part=LONG)
def a_revocation_signs_out_at_once(d: Drill) -> None:
    """Many times, as a console that hears of it a moment late is right more often than not."""
    for machine in d.host.named("workstation"):
        browser = signed_in(d, machine)
        d.expect(f"before {machine} is revoked", browser.is_admitted, True)
        d.admin("revoke", machine)
        d.expect(f"once {machine} is revoked", browser.is_admitted, False)


@drill(CONSOLE, hubs=3, part=LONG)
def health_follows_the_faults(d: Drill) -> None:
    browser = signed_in(d, HUB)
    (d.a / "f").write_bytes(os.urandom(1000))
    d.sync()

    def is_healthy() -> bool:
        return browser.health() == "Healthy"

    for fault, undo in (("kill", "start"), ("pause", "resume")):
        for nodes in ([STORE], ["hub-3"], [C], [A, B]):
            d.soon("with no fault", is_healthy, True)
            d.lab(fault, *nodes)
            d.expect(f"{fault} {nodes}", is_healthy, False, patience_s=15)
            d.lab(undo, *nodes)
    d.soon("with no fault", is_healthy, True)
    bucket = d.host.data(STORE).with_name("bucket")
    bucket.rename(bucket.with_name("away"))
    d.expect("with no bucket", is_healthy, False, patience_s=15)
    bucket.with_name("away").rename(bucket)
    d.soon("at the end", is_healthy, True)
