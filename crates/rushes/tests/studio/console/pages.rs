//! How pages behave: while they change, when they are long, and on a phone.

use std::time::Duration;

use headless_chrome::protocol::cdp::Input::{
    DispatchMouseEvent, DispatchMouseEventTypeOption as Mouse,
};
use headless_chrome::types::Bounds;

use super::Visit;
use crate::support::*;

impl Visit {
    fn use_mouse(&self, action: Mouse, point: &Value) {
        let event = json!({
            "type": action, "x": point["x"], "y": point["y"], "button": "left", "clickCount": 1,
        });
        self.tab.call_method(serde_json::from_value::<DispatchMouseEvent>(event).unwrap()).unwrap();
    }
}

#[test]
fn a_live_page_keeps_focus_scrolling_and_a_slow_click_while_it_changes() {
    let visit = Visit::start();
    let a = &visit.a;
    (10..70).for_each(|number| a.write(format!("project-{number}/file"), ""));
    a.sync();
    visit.sign_in_from("hub-1");
    visit.open("/files", "project-69");
    let focus = "[...document.links].find(link => link.innerText == 'project-50').focus(); true";
    visit.evaluate(focus).unwrap();
    let place = || {
        let script = "{ const { x, y } = document.activeElement.getBoundingClientRect(); \
                      JSON.stringify({ x: x + 5, y: y + 5, on: document.activeElement.innerText }) }";
        serde_json::from_str::<Value>(visit.evaluate(script).unwrap().as_str().unwrap()).unwrap()
    };
    let before = place();
    assert!(visit.evaluate("scrollY").unwrap().as_f64() > Some(500.0));

    a.write("added-above/file", "");
    a.sync();
    visit.wait_for_text("added-above");
    let after = place();
    assert_eq!(after["on"], "project-50");
    assert!((after["y"].as_f64().unwrap() - before["y"].as_f64().unwrap()).abs() < 2.0);

    visit.use_mouse(Mouse::MousePressed, &after);
    a.write("project-49-and-a-half/file", "");
    a.sync();
    std::thread::sleep(Duration::from_millis(2500));
    visit.use_mouse(Mouse::MouseReleased, &after);
    assert!(visit.wait_for_text("Warm in soho").contains("project-50"));
}

#[test]
fn a_long_folder_comes_in_pages_that_fit_a_phone() {
    let visit = Visit::start();
    let name = |number| format!("sh010_comp_v003.{number:04}.exr");
    (0..250).for_each(|number| visit.a.write(format!("film/{}", name(number)), ""));
    visit.a.sync();
    visit.sign_in_from("hub-1");
    let phone = Bounds::Normal { left: None, top: None, width: Some(390.0), height: Some(800.0) };
    visit.tab.set_bounds(phone).unwrap();
    for path in super::PAGES {
        visit.open(path, "Sign out");
        let fits = "document.documentElement.scrollWidth <= innerWidth && innerWidth < 520";
        assert_eq!(visit.evaluate(fits), Some(json!(true)), "{path}");
        visit.screenshot(&format!("phone-{}", path[1..].replace('/', "-")));
    }

    visit.open("/files", "film");
    visit.click("film");
    let mut seen = Vec::new();
    for page in 1..=3 {
        let text = visit.wait_for_text(&format!("Page {page}"));
        seen.extend(text.lines().filter(|line| line.ends_with(".exr")).map(String::from));
        let lines = "Math.max(...[...document.querySelectorAll('td a')]\
                     .map(link => link.offsetHeight / parseFloat(getComputedStyle(link).lineHeight)))";
        assert!(visit.evaluate(lines).unwrap().as_f64() < Some(1.5), "names wrap");
        assert_eq!(text.contains("Next page"), page < 3);
        visit.screenshot("phone-folder");
        visit.click(if page < 3 { "Next page" } else { "Previous page" });
    }
    assert_eq!(seen, Vec::from_iter((0..250).map(name)));
    visit.wait_for_text("Page 2");
}

#[test]
fn a_conflict_shows_when_each_side_was_saved_and_not_when_it_reached_the_hub() {
    let visit = Visit::start();
    let Visit { studio, a, b, .. } = &visit;
    share(a, b, ["film/cut"]);
    studio.go_offline(b);
    b.write("film/cut", "from B");
    // Times are shown to the second.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    a.write("film/cut", "A's");
    a.sync();
    studio.go_online(b);
    converge(b, a);
    let conflict = &a.json(&["conflicts"])[0];
    let time = |side: &serde_json::Value| side["time"].as_str().unwrap()[..19].to_owned();
    let (saved, current) = (time(&conflict["sides"][0]), time(&conflict["current"]));
    assert!(saved < current, "{conflict:#}");
    let clock = &saved[11..];
    assert!(names_in(a.path("film")).iter().any(|name| name.contains(&clock.replace(':', "."))));
    visit.sign_in_from("hub-1");
    visit.open("/conflicts", "/film/cut");
    visit.click("/film/cut");
    assert!(visit.wait_for_text("Opens as").contains(&format!("{clock} UTC")));
}

#[test]
fn a_conflict_names_the_file_of_each_side_and_a_double_click_resolves_it_once() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    visit.make_conflict("film/cut.otio");
    a.sync();
    assert_told(b, "has a conflict");
    visit.sign_in_from("hub-1");
    visit.open("/conflicts", "/film/cut.otio");
    visit.click("/film/cut.otio");
    let text = visit.wait_for_text("Opens as");
    let files = text.split("Opens as\n").skip(1).map(|rest| rest.lines().next().unwrap());
    assert_eq!(Vec::from_iter(files.map(|name| a.text(format!("film/{name}")))), ["A's", "from B"]);

    visit.send_twice("Keep this one");
    let text = visit.wait_for_text("chosen in a conflict");
    assert!(text.contains("current") && text.matches("chosen in a conflict").count() == 1);
    b.sync();
    assert_eq!(b.status()["notices"], json!([]));

    std::fs::remove_file(b.path("film/cut.otio")).unwrap();
    b.sync();
    visit.tab.reload(false, None).unwrap();
    assert!(!visit.wait_for_text("Deleted by").contains("current"));
}
