//! A form changes only what its user changed, and a page says what has really happened.

use super::Visit;
use crate::support::*;

impl Visit {
    /// With the project `film`, and signed in with every right.
    fn with_film() -> Self {
        let visit = Self::start();
        visit.a.write("film/shots/cut", "x");
        visit.a.sync();
        visit.sign_in_from("hub-1");
        visit
    }

    fn admin(&self, arguments: &[&str]) -> String {
        self.studio.administer(&[&["admin"], arguments].concat()).unwrap()
    }

    fn rights_of(&self, user: &str) -> Value {
        let users: Vec<Value> = serde_json::from_str(&self.admin(&["users", "--json"])).unwrap();
        users.into_iter().find(|it| it["user"] == user).unwrap_or_default()
    }

    fn open_film(&self, expected: &str) {
        self.open("/files", "film");
        self.click("film");
        self.wait_for_text(expected);
    }

    fn take_access_from(&self, user: &str) {
        self.open_film("Take access away");
        self.fill("user", user);
        self.click("Take access away");
    }

    fn open_revoking(&self, machine: &str) {
        self.open("/machines", machine);
        self.with_control("tr", machine, "control.querySelector('a').click()");
        self.wait_for_text("for good");
    }
}

#[test]
fn a7_t21_taking_access_away_says_whether_it_has_gone() {
    let visit = Visit::with_film();
    let Visit { a, b, .. } = &visit;
    visit.admin(&["user", &b.user, "--all-projects", "off"]);
    visit.admin(&["grant", &b.user, "film", "admin"]);
    visit.sign_in_from("leith-1");

    visit.take_access_from("mistyped");
    visit.wait_for_text("is called mistyped");
    assert_eq!(visit.rights_of("mistyped"), Value::Null);
    visit.take_access_from(&a.user);
    visit.wait_for_text("is still an editor");
    visit.take_access_from(&b.user);
    visit.wait_for_text("Your own access has been changed");
    assert_eq!(visit.rights_of(&b.user)["projects"], json!({}));
}

#[test]
fn a8_an_outdated_form_changes_only_the_box_that_was_changed() {
    let visit = Visit::with_film();
    visit.admin(&["user", "maya", "--admin", "on"]);
    visit.open("/person?name=maya", "Save rights");
    visit.admin(&["user", "maya", "--admin", "off"]);
    visit.evaluate("document.querySelector('[name=all_projects]').checked = true").unwrap();
    visit.click("Save rights");
    wait_until("the box is saved", || visit.rights_of("maya")["all_projects"] == true);
    assert_eq!(visit.rights_of("maya")["admin"], false);
}

#[test]
fn going_back_to_a_persons_page_gives_back_no_right() {
    let visit = Visit::with_film();
    visit.admin(&["user", "maya", "--admin", "on"]);
    visit.open("/person?name=maya", "Save rights");
    visit.click("Files");
    visit.wait_for_text("In a week");
    visit.admin(&["user", "maya", "--admin", "off"]);
    visit.evaluate("history.back()");
    visit.wait_for_text("Save rights");
    visit.with_control("label", "Creates projects", "control.click()");
    visit.click("Save rights");
    wait_until("the box is saved", || visit.rights_of("maya")["all_projects"] == true);
    assert_eq!(visit.rights_of("maya")["admin"], false);
}

#[test]
fn a_projects_page_lists_who_has_access_and_gives_none_to_a_misspelt_name() {
    let visit = Visit::with_film();
    visit.admin(&["grant", &visit.b.user, "film", "admin"]);
    visit.admin(&["grant", "maya", "film", "viewer"]);
    visit.admin(&["grant", "outsider", "film", "viewer"]);
    visit.admin(&["grant", "outsider", "film", "none"]);
    visit.sign_in_from("leith-1");
    visit.open_film("Who has access");
    assert!(!visit.wait_for_text("maya\tViewer").contains("outsider"));
    visit.screenshot("project");
    visit.fill("user", "mya");
    visit.click("Set access");
    visit.wait_for_text("nobody is called mya");
    assert_eq!(visit.rights_of("mya"), Value::Null);
}

#[test]
fn a_reserved_conflict_says_why_it_cannot_be_resolved() {
    let visit = Visit::with_film();
    visit.make_conflict("film/cut");
    visit.a.rushes(&["reserve", "film", "--for", "1h"]);
    visit.open("/conflicts", "/film/cut");
    visit.click("/film/cut");
    visit.wait_for_text("cannot be resolved here while it is reserved");
    visit.screenshot("reserved-conflict");
    let cursor = visit.evaluate("getComputedStyle(document.querySelector('[name=keep]')).cursor");
    assert_eq!(cursor, Some(json!("not-allowed")));
}

#[test]
fn a_tab_of_an_earlier_session_signs_the_browser_out() {
    let visit = Visit::with_film();
    visit.open_film("Set access");
    let link = format!("/sign-in?code={}", visit.code_from("hub-1"));
    visit.with_control(
        "button",
        "Sign out",
        &format!("fetch('{link}').then(() => control.click())"),
    );
    visit.wait_for_text("paste its code");
    assert_eq!(visit.status_of("/files", None, true), 401);
}

#[test]
fn a5_t25_a_deleted_projects_grants_and_warm_orders_can_be_ended() {
    let visit = Visit::with_film();
    visit.admin(&["grant", "maya", "film", "editor"]);
    visit.a.rushes(&["warm", "film"]);
    std::fs::remove_dir_all(visit.a.path("film")).unwrap();
    visit.a.sync();

    visit.open("/person?name=maya", "film (deleted)");
    visit.click("Remove");
    visit.wait_for_text("No access has been given");
    visit.open("/warming", "/film");
    visit.click("/film");
    visit.wait_for_text("Deleted by");
    visit.click("Stop warming");
    wait_until("the order has ended", || !visit.wait_for_text("Deleted by").contains("Stop"));
}

#[test]
fn a2_an_invitation_ends_with_the_machine_that_its_browser_was_signed_in_from() {
    let visit = Visit::with_film();
    visit.admin(&["user", &visit.b.user, "--admin", "on"]);
    visit.sign_in_from("leith-1");
    visit.open("/invitations", "Invite a workstation");
    visit.fill("office", "glasgow");
    visit.click("Invite a workstation");
    visit.wait_for_text("rushes join");
    assert!(visit.admin(&["invitations"]).contains("glasgow"));
    visit.admin(&["revoke", "leith-1"]);
    assert!(!visit.admin(&["invitations"]).contains("glasgow"));
}

#[test]
fn a15_signing_in_again_ends_the_browsers_earlier_session() {
    let visit = Visit::with_film();
    let earlier = visit.tab.get_cookies().unwrap().remove(0);
    visit.sign_in_from("hub-1");
    visit.click("Sign out");
    visit.wait_for_text("paste its code");
    let cookie = json!({"name": earlier.name, "value": earlier.value, "url": visit.url});
    visit.tab.set_cookies(vec![serde_json::from_value(cookie).unwrap()]).unwrap();
    assert_eq!(visit.status_of("/files", None, true), 401);
}

#[test]
fn t24_a_double_click_signs_in_and_the_code_works_on_no_other_page() {
    let visit = Visit::start();
    let code = visit.code_from("hub-1");
    visit.open("/sign-in", "paste its code");
    visit.fill("code", &code);
    // The browser throws the first answer away, cookie and all.
    let script = "const body = new URLSearchParams(new FormData(control.form)); \
                  fetch('/sign-in', { method: 'POST', body, credentials: 'omit' }).then(() => control.click())";
    visit.with_control("button", "Sign in", script);
    visit.wait_for_text("Sign out");
    visit.open("/sign-in", "paste its code");
    visit.fill("code", &code);
    visit.click("Sign in");
    visit.wait_for_text("has been used");
}

#[test]
fn t20_a_cut_off_office_is_unknown_and_not_idle() {
    let visit = Visit::with_film();
    visit.open("/transfers", "leith");
    visit.studio.cut(&["leith"]).unwrap();
    let text = visit.wait_for_text("No machine there answers");
    let (leith, _) = text.split_once("leith").unwrap().1.split_once("soho").unwrap();
    assert!(leith.contains("Unknown") && !leith.contains("Nothing in your"), "{leith}");
}

#[test]
fn t21_t22_revoking_warns_of_the_last_store_and_confirms_the_consoles_own_replica() {
    let mut visit = Visit::up(Spec { hubs: 3, ..Visit::spec() });
    let leader = visit.studio.leader().unwrap();
    let follower = ["hub-1", "hub-2", "hub-3"].into_iter().find(|hub| *hub != leader).unwrap();
    visit.find_console_of(follower);
    visit.sign_in_from(&leader);
    visit.open_revoking("store-1");
    visit.wait_for_text("the only store");
    visit.open_revoking(follower);
    visit.click(&format!("Revoke {follower}"));
    visit.wait_for_text("It can join again only");
}

#[test]
fn a29_revoking_says_when_no_store_has_recorded_it() {
    let visit = Visit::start();
    visit.sign_in_from("hub-1");
    visit.studio.kill(&["store-1"]).unwrap();
    let open_person = || visit.open(&format!("/person?name={}", visit.b.user), "Save rights");
    open_person();
    visit.click("Revoke");
    visit.wait_for_text("for good");
    visit.click("Revoke leith-1");
    visit.wait_for_text("No store has recorded");
    open_person();
    visit.wait_for_text("No store has recorded");
}

#[test]
fn t26_pages_show_inherited_reservations_and_rights_and_name_an_unknown_user() {
    let visit = Visit::with_film();
    visit.a.rushes(&["reserve", "film", "--for", "1h"]);
    visit.open_film("shots");
    visit.click("shots");
    visit.wait_for_text("with all of /film");

    visit.admin(&["user", "maya", "--admin", "on"]);
    visit.studio.administer(&["invite", "--office", "soho", "--user", "maya"]).unwrap();
    visit.open("/invitations", "maya");
    let badge =
        "[...document.querySelectorAll('tr')].find(it => it.innerText.includes('maya')).innerText";
    assert!(visit.evaluate(badge).unwrap().to_string().contains("runs the studio"));

    let refused = visit.studio.administer(&["admin", "sign-in", "--user", "mya"]).unwrap_err();
    assert!(format!("{refused:#}").contains("nobody is called mya"), "{refused:#}");
}

#[test]
fn t11_a_save_that_cannot_be_sent_shows_in_the_overview_and_before_revoking() {
    let visit = Visit::with_film();
    visit.studio.go_offline(&visit.a);
    crate::queue_faults::damage_a_save(&visit.studio, &visit.a, "film/reel");
    visit.open("/", "Cannot be sent");
    visit.open("/machines?office=soho", "1 cannot be sent");
    visit.with_control("tr", "soho-1", "control.querySelector('a[href$=revoke]').click()");
    visit.wait_for_text("1 change that no other machine has");
}

#[test]
fn t22_revoking_warns_when_the_other_store_does_not_answer() {
    let visit = Visit::up(Spec { stores: 2, ..Visit::spec() });
    visit.sign_in_from("hub-1");
    visit.studio.stop(&["store-2"]).unwrap();
    visit.open("/", "store-2 does not answer");
    visit.open_revoking("store-1");
    visit.wait_for_text("No other store is serving");
}

#[test]
fn h42_a_resolve_in_the_console_outlasts_a_restore() {
    let visit = Visit::start();
    let Visit { studio, a, .. } = &visit;
    let key_file = crate::backup::save_recovery_key(studio, "hub-1");
    visit.make_conflict("film/cut");
    visit.sign_in_from("hub-1");
    visit.open("/conflicts", "leith-1");
    visit.click("cut");
    visit.wait_for_text("History");
    succeed(&mut crate::hub_faults::hub_command(studio, "hub-1", &["backup"]));
    visit.click("Keep this one");
    visit.wait_for_text("chosen in a conflict");
    studio.wipe(&["hub-1"]).unwrap();
    let mut restore = crate::backup::restore(studio, &key_file, &[]);
    studio.inside("hub-1", || Ok(succeed(&mut restore))).unwrap();
    studio.start(&["hub-1"]).unwrap();
    a.sync();
    assert_eq!((a.conflicts().len(), a.text("film/cut")), (0, "from B".into()));
}
