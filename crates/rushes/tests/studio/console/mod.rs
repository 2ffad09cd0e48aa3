//! The web console, in headless Chromium. Set `RUSHES_SCREENSHOTS` to a folder to keep pictures.

mod health;
mod honest;
mod pages;
mod people;
mod restoring;
mod stalls;
mod transfers;

use std::ffi::OsStr;
use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use headless_chrome::protocol::cdp::Page::CaptureScreenshotFormatOption;
use headless_chrome::{Browser, LaunchOptions, Tab};

use crate::support::*;

const HOSTILE: &str = "<img src=x onerror=alert(1)>\"'&amp;<script>.exr";
const PAGES: [&str; 13] = [
    "/",
    "/machines",
    "/files",
    "/files/0/find",
    "/files/0/trash",
    "/conflicts",
    "/reservations",
    "/warming",
    "/audit",
    "/transfers",
    "/unarchived",
    "/people",
    "/invitations",
];

/// A studio with workstations A and B, and a browser for its console.
struct Visit {
    tab: Arc<Tab>,
    _browser: Browser,
    url: String,
    studio: Studio,
    a: Workstation,
    b: Workstation,
}

impl Visit {
    fn start() -> Self {
        Self::start_with([])
    }

    fn spec() -> Spec {
        Studio::spec(&[("soho", 1), ("leith", 1)])
    }

    fn start_with(hub_arguments: impl IntoIterator<Item = String>) -> Self {
        Self::up(Spec { hub_arguments: hub_arguments.into_iter().collect(), ..Self::spec() })
    }

    fn up(mut spec: Spec) -> Self {
        spec.hub_arguments.push("--console=127.0.0.1:0".into());
        let studio = Studio::up(&spec);
        // The library's own arguments turn off background networking and syncing.
        let arguments = [
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--disable-component-update",
            "--disable-quic",
            // A browser keeps a page for Back only for some minutes, and then asks for it again.
            "--disable-back-forward-cache",
        ];
        let options = LaunchOptions::default_builder()
            .path(Some("chromium".into()))
            // Its sandbox refuses to run as root, which mounts need.
            .sandbox(false)
            .ignore_certificate_errors(true)
            .window_size(Some((1360, 900)))
            .idle_browser_timeout(PATIENCE * 5)
            .args(arguments.map(OsStr::new).into())
            .build();
        let browser = studio.inside("hub-1", || Browser::new(options.unwrap())).unwrap();
        let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
        let (tab, url) = (browser.new_tab().unwrap(), String::new());
        let mut visit = Self { tab, _browser: browser, url, studio, a, b };
        visit.find_console_of("hub-1");
        visit
    }

    fn find_console_of(&mut self, hub: &str) {
        self.url = wait_for("the console has started", || {
            let log = fs::read_to_string(self.studio.node(hub).unwrap().log).unwrap();
            let url = log.rsplit_once("the console is at ")?.1.split_once(';')?.0;
            let address = url.split_once("://")?.1;
            self.studio.inside(hub, || Ok(TcpStream::connect(address)?)).ok().map(|_| url.into())
        });
    }

    /// With the rights of a node's user, or with all of them for a hub.
    fn code_from(&self, node: &str) -> String {
        let mut command = rushes(&["admin", "sign-in", "--data"]);
        command.arg(self.studio.node(node).unwrap().data);
        self.studio.inside(node, || Ok(succeed(&mut command))).unwrap().trim().into()
    }

    fn sign_in_from(&self, node: &str) {
        self.open(&format!("/sign-in?code={}", self.code_from(node)), "Sign out");
    }

    #[track_caller]
    fn open(&self, path: &str, expected: &str) {
        self.tab
            .navigate_to(&format!("{}{path}", self.url))
            .unwrap()
            .wait_until_navigated()
            .unwrap();
        self.wait_for_text(expected);
    }

    /// `None` if the page was replaced meanwhile.
    fn evaluate(&self, expression: &str) -> Option<Value> {
        self.tab.evaluate(expression, false).ok()?.value
    }

    #[track_caller]
    fn wait_for_text(&self, expected: &str) -> String {
        let found = rushes_lab::parallel::retry(PATIENCE, || {
            // Until the style sheet has come, a page's text is that of another layout.
            let script = "document.readyState == 'complete' && document.body.innerText";
            match self.evaluate(script) {
                Some(Value::String(text)) if text.contains(expected) => Ok(text),
                other => anyhow::bail!("{} has {other:?}", self.tab.get_url()),
            }
        });
        match found {
            Ok(text) => text,
            Err(last) => panic!("timed out waiting until the page shows {expected:?}: {last:#}"),
        }
    }

    /// Clicks the last link or button with this text.
    #[track_caller]
    fn click(&self, label: &str) {
        self.with_control("a, button", label, "control.click()");
    }

    #[track_caller]
    fn click_in_row(&self, text: &str, label: &str) {
        let button = "const button = control.querySelector('button')";
        self.with_control(
            "tr",
            text,
            &format!("{button}; button.innerText == {} && button.click()", json!(label)),
        );
    }

    /// As a double click does when the first answer is slow: the browser shows the second.
    #[track_caller]
    fn send_twice(&self, label: &str) {
        let script = "const body = new URLSearchParams(new FormData(control.form, control)); \
                      fetch(control.form.action, { method: 'POST', body }).then(() => control.click())";
        self.with_control("button", label, script);
    }

    #[track_caller]
    fn with_control(&self, selector: &str, label: &str, action: &str) {
        let script = format!(
            "{{ const control = [...document.querySelectorAll('{selector}')]\
             .findLast(control => control.innerText.includes({})); {action}; true }}",
            json!(label)
        );
        wait_for(&format!("{label:?} can be clicked"), || self.evaluate(&script));
    }

    #[track_caller]
    fn fill(&self, field: &str, text: &str) {
        let script = format!("document.querySelector('[name={field}]').value = {}", json!(text));
        self.evaluate(&script).unwrap();
    }

    /// Checks that the hostile name is shown as typed, and that no element has come of it.
    #[track_caller]
    fn expect_inert(&self, screenshot: &str) {
        self.wait_for_text(HOSTILE);
        let count =
            || self.evaluate("document.querySelectorAll('img, body script, [onerror]').length");
        assert_eq!(wait_for("the page holds still", count), 0);
        self.screenshot(screenshot);
    }

    fn screenshot(&self, name: &str) {
        if let Some(folder) = std::env::var_os("RUSHES_SCREENSHOTS") {
            let png =
                self.tab.capture_screenshot(CaptureScreenshotFormatOption::Png, None, None, true);
            fs::write(Path::new(&folder).join(format!("{name}.png")), png.unwrap()).unwrap();
        }
    }

    /// The status of a request made outside the browser, with its cookies or without.
    fn status_of(&self, path: &str, form: Option<&[(&str, &str)]>, with_cookies: bool) -> u16 {
        let cookies = self.tab.get_cookies().unwrap().into_iter().filter(|_| with_cookies);
        let cookies = Vec::from_iter(cookies.map(|c| format!("{}={}", c.name, c.value))).join("; ");
        let settings = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let (agent, url) = (settings.build().new_agent(), format!("{}{path}", self.url));
        let response = match form {
            Some(form) => agent.post(url).header("cookie", cookies).send_form(form.iter().copied()),
            None => agent.get(url).header("cookie", cookies).call(),
        };
        response.unwrap().status().as_u16()
    }

    fn current_path(&self) -> String {
        self.tab.get_url().strip_prefix(&self.url).unwrap().into()
    }

    /// A's save becomes the current version, and B's the other side.
    fn make_conflict(&self, file: &str) {
        let Self { studio, a, b, .. } = self;
        a.write(file, "base");
        a.sync();
        b.sync();
        b.read(file);
        studio.go_offline(b);
        b.write(file, "from B");
        a.write(file, "A's");
        a.sync();
        studio.go_online(b);
        b.sync();
    }
}

#[test]
fn a_signed_out_browser_is_refused_everything() {
    let visit = Visit::start();
    for path in PAGES {
        assert_eq!(visit.status_of(path, None, false), 401, "{path}");
    }
    for action in ["resolve", "restore", "break", "warm", "unwarm"] {
        assert_eq!(visit.status_of(&format!("/files/0/{action}"), Some(&[]), false), 401);
    }

    let code = visit.code_from("hub-1");
    let submit = |code: &str| {
        visit.open("/sign-in", "Sign in");
        visit.fill("code", code);
        visit.click("Sign in");
    };
    submit("console1-guess");
    visit.wait_for_text("not a sign-in code");
    visit.screenshot("sign-in");
    submit(&code);
    visit.wait_for_text("Sign out");
    let forged = [("token", "guess"), ("office", "soho")];
    assert_eq!(visit.status_of("/files/0/warm", Some(&forged), true), 403);

    visit.click("Sign out");
    visit.wait_for_text("paste its code");
    assert_eq!(visit.status_of("/", None, true), 401);
    visit.open(&format!("/sign-in?code={code}"), "has been used");
}

#[test]
fn the_overview_follows_the_studio_by_itself() {
    let visit = Visit::start();
    visit.sign_in_from("hub-1");
    visit.wait_for_text("Healthy");
    visit.a.write("film/reel", random_bytes(1, 20_000_000));
    visit.a.sync();
    visit.b.sync();
    visit.b.read("film/reel");
    visit.wait_for_text("20.0 MB in all");

    visit.studio.kill(&["store-1"]).unwrap();
    visit.a.write("film/unsent", "x");
    visit.wait_for_text("No store");
    visit.wait_for_text("on soho-1");
    fail(&mut crate::hub_faults::hub_command(&visit.studio, "hub-1", &["backup"]));
    visit.wait_for_text("The hub is not being backed up: cannot reach a store");
    visit.studio.kill(&["leith-1"]).unwrap();
    visit.wait_for_text("0 of 1 online");
    visit.screenshot("overview");
    visit.click("0 of 1 online");
    visit.wait_for_text("offline");
    visit.screenshot("machines");
}

#[test]
fn n3_a_hostile_name_stays_text_while_it_is_resolved_warmed_and_unreserved() {
    let visit = Visit::start();
    let (a, file) = (&visit.a, format!("film/{HOSTILE}"));
    visit.make_conflict(&file);
    visit.sign_in_from("hub-1");
    visit.open("/conflicts", "leith-1");
    visit.expect_inert("conflicts");
    visit.click(HOSTILE);
    visit.wait_for_text("History");
    visit.expect_inert("conflict");
    visit.click("Keep this one");
    visit.wait_for_text("chosen in a conflict");
    a.sync();
    assert_eq!(a.text(&file), "from B");

    visit.click("Warm in leith");
    visit.wait_for_text("Stop warming in leith");
    a.rushes(&["reserve", &file, "--for", "1h"]);
    for page in ["warming", "audit", "reservations"] {
        visit.open(&format!("/{page}"), HOSTILE);
        visit.expect_inert(page);
    }
    visit.click(HOSTILE);
    visit.click("Break the reservation");
    wait_until("the reservation has ended", || a.json(&["reservations"]) == json!([]));
    visit.open("/files", "film");
    visit.click("film");
    visit.expect_inert("folder");
}

#[test]
fn a_person_sees_and_does_only_what_their_access_allows() {
    let visit = Visit::start();
    let Visit { studio, a, b, .. } = &visit;
    a.write("secret/ending", "x");
    visit.make_conflict("film/cut");
    visit.sign_in_from("soho-1");
    visit.click("secret");
    visit.wait_for_text("ending");
    let secret = visit.current_path();

    studio.administer(&["admin", "user", &b.user, "--all-projects", "off"]).unwrap();
    studio.administer(&["admin", "grant", &b.user, "film", "viewer"]).unwrap();
    visit.sign_in_from("leith-1");
    assert!(!visit.wait_for_text("film").contains("secret"));
    for (path, status) in [(secret.as_str(), 404), ("/machines", 403), ("/audit", 403)] {
        assert_eq!(visit.status_of(path, None, true), status, "{path}");
    }
    studio.administer(&["admin", "grant", &b.user, "film", "editor"]).unwrap();
    visit.open("/conflicts", "/film/cut");
    visit.click("/film/cut");
    visit.wait_for_text("Keep all");
    studio.administer(&["admin", "grant", &b.user, "film", "viewer"]).unwrap();
    visit.click("Keep all");
    visit.wait_for_text("do not have the access");

    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    assert_eq!(visit.status_of("/files", None, true), 401);
    visit.sign_in_from("soho-1");
    visit.open("/conflicts", "/film/cut");
    visit.click("/film/cut");
    visit.click("Keep all");
    wait_until("both sides are files", || a.conflicts().is_empty());
    a.sync();
    assert_eq!(a.text(format!("film/cut ({})", b.user)), "from B");
}

#[test]
fn with_a_certificate_the_console_and_its_cookie_use_https() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let files = [("certificate", made.cert.pem()), ("key", made.signing_key.serialize_pem())];
    let visit = Visit::start_with(files.map(|(name, pem)| {
        let path = folder.path().join(name);
        fs::write(&path, pem).unwrap();
        format!("--console-{name}={}", path.display())
    }));
    visit.sign_in_from("hub-1");
    let cookie = &visit.tab.get_cookies().unwrap()[0];
    assert!(visit.url.starts_with("https://") && cookie.secure && cookie.http_only);
}

#[test]
fn a_renewed_certificate_is_served_once_its_key_is_there_too() {
    let folder = tempfile::tempdir().unwrap();
    let [certificate, key] = ["certificate", "key"].map(|name| folder.path().join(name));
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed([]).unwrap());
    fs::write(&certificate, old.cert.pem()).unwrap();
    fs::write(&key, old.signing_key.serialize_pem()).unwrap();
    let visit = Visit::start_with([
        format!("--console-certificate={}", certificate.display()),
        format!("--console-key={}", key.display()),
    ]);
    let port = visit.url.rsplit_once(':').unwrap().1;
    let script = format!("import ssl; print(ssl.get_server_certificate(('127.0.0.1', {port})))");
    let serves = |pem: String| {
        succeed(std::process::Command::new("python3").args(["-c", &script])).trim() == pem.trim()
    };

    fs::write(&certificate, new.cert.pem()).unwrap();
    wait_until("it has tried the half that is new", || {
        let log = fs::read_to_string(visit.studio.node("hub-1").unwrap().log).unwrap();
        log.contains("keeps its last certificate")
    });
    assert!(serves(old.cert.pem()));
    fs::write(&key, new.signing_key.serialize_pem()).unwrap();
    wait_until("the new one is served", || serves(new.cert.pem()));
}

#[test]
fn the_console_is_never_served_in_the_clear_beyond_this_machine() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    studio.stop(&["hub-1"]).unwrap();
    let mut hub = rushes(&["hub", "run", "--console", "0.0.0.0:0", "--data"]);
    assert!(fail(hub.arg(studio.node("hub-1").unwrap().data)).contains("--console-certificate"));
}
