//! Sessions, people, access, invitations and revoking.

use super::Visit;
use crate::support::*;

#[test]
fn a_used_code_works_at_no_other_replica_and_not_after_a_restart() {
    let mut visit = Visit::up(Spec { hubs: 3, ..Visit::spec() });
    let link = format!("/sign-in?code={}", visit.code_from("hub-1"));
    visit.open(&link, "Sign out");
    visit.find_console_of("hub-2");
    visit.open(&link, "has been used");

    let hubs = ["hub-1", "hub-2", "hub-3"];
    visit.studio.kill(&hubs).unwrap();
    visit.studio.start(&hubs).unwrap();
    visit.find_console_of("hub-1");
    visit.sign_in_from("hub-1");
    visit.open(&link, "has been used");
}

#[test]
fn a_live_page_goes_blank_when_its_session_expires() {
    let visit = Visit::start_with(["--console-session=5s".into()]);
    visit.sign_in_from("hub-1");
    visit.wait_for_text("Oldest unsent save");
    assert!(!visit.wait_for_text("Your session has ended").contains("soho"));
    assert_eq!(visit.status_of("/files", None, true), 401);
    visit.fill("code", &visit.code_from("hub-1"));
    visit.click("Sign in");
    visit.wait_for_text("Oldest unsent save");
}

#[test]
fn an_admin_invites_a_person_gives_and_takes_access_and_revokes_their_machine() {
    let visit = Visit::start();
    let Visit { studio, a, b, .. } = &visit;
    a.write("film/cut", "x");
    a.write("secret/ending", "x");
    a.sync();
    visit.sign_in_from("hub-1");

    visit.open("/invitations", "Invite a workstation");
    let open_before = studio.administer(&["admin", "invitations", "--json"]).unwrap();
    visit.fill("office", "leith");
    visit.fill("user", "<b>Ann & co");
    visit.fill("uses", "2");
    visit.send_twice("Invite a workstation");
    let text = visit.wait_for_text("rushes join");
    visit.screenshot("invited");
    let token = text.split_once("rushes join ").unwrap().1.split_whitespace().next().unwrap();
    let mut join = rushes(&["join", token, "--name", "laptop", "--data"]);
    assert!(succeed(join.arg(studio.scratch().join("laptop"))).contains("<b>Ann & co in leith"));
    visit.open("/invitations", "<b>Ann & co");
    visit.screenshot("invitations");
    visit.click_in_row("Ann", "Withdraw");
    wait_until("the one invitation is withdrawn", || {
        studio.administer(&["admin", "invitations", "--json"]).unwrap() == open_before
    });

    let projects_become = |expected: &[&str]| {
        wait_until("B's view follows its rights", || names_in(&b.mount) == expected)
    };
    visit.open("/people?find=LEITH", &b.user);
    visit.click(&b.user);
    visit.wait_for_text("Save rights");
    visit.evaluate("document.querySelector('[name=all_projects]').checked = false").unwrap();
    visit.click("Save rights");
    projects_become(&[]);
    visit.click("Set access");
    visit.wait_for_text("Remove");
    visit.screenshot("person");
    projects_become(&["film"]);
    assert!(std::fs::write(b.path("film/cut"), "y").is_err());
    visit.click("Remove");
    projects_become(&[]);

    visit.click("Revoke");
    visit.wait_for_text("for good");
    visit.screenshot("revoke");
    visit.click("Revoke leith-1");
    visit.wait_for_text("Revoked on");
    b.wait_for_status("online", false);
}

#[test]
fn t72_a_person_goes_when_their_invitation_is_withdrawn() {
    let visit = Visit::start();
    let administer = |words: &[&str]| visit.studio.administer(words).unwrap();
    let token = administer(&["invite", "--office", "soho", "--user", "misspelt"]);
    administer(&["admin", "uninvite", token.trim()]);
    assert!(!administer(&["admin", "invitations"]).contains("misspelt"));
    visit.sign_in_from("hub-1");
    visit.open("/people", &visit.a.user);
    assert!(!visit.wait_for_text(&visit.b.user).contains("misspelt"));
}

#[test]
fn a_projects_admin_gives_access_to_that_project_and_manages_nothing_else() {
    let visit = Visit::start();
    let Visit { studio, a, b, .. } = &visit;
    a.write("film/cut", "x");
    a.sync();
    studio.administer(&["admin", "grant", &b.user, "film", "admin"]).unwrap();
    studio.administer(&["admin", "user", "carol", "--admin", "off"]).unwrap();
    visit.sign_in_from("leith-1");
    visit.click("film");
    visit.wait_for_text("Set access");
    visit.fill("user", "carol");
    visit.click("Set access");
    visit.wait_for_text("Their access has been set");
    let users = studio.administer(&["admin", "users", "--json"]).unwrap();
    let users: Vec<Value> = serde_json::from_str(&users).unwrap();
    let carol = users.iter().find(|user| user["user"] == "carol").unwrap();
    assert_eq!(carol["projects"], json!({"film": "viewer"}));

    for path in ["/people", "/person?name=carol", "/invitations"] {
        assert_eq!(visit.status_of(path, None, true), 403, "{path}");
    }
    let token = visit.evaluate("document.querySelector('[name=token]').value").unwrap();
    let form = [("token", token.as_str().unwrap()), ("user", &b.user), ("admin", "on")];
    assert_eq!(visit.status_of("/person", Some(&form), true), 403);
}

#[test]
fn a34_a_new_gateway_password_ends_that_persons_sessions_and_codes() {
    let visit = Visit::start();
    let gateway = visit.studio.make_gateway("soho-1", &["--person-cache=16MiB"]).unwrap();
    gateway.add("ann", &["--all-projects"]).unwrap();
    let sign_in_page = || {
        let mut command = rushes(&["admin", "sign-in", "--data"]);
        format!(
            "/sign-in?code={}",
            succeed(command.arg(gateway.node.data.join("gateway/people/ann"))).trim()
        )
    };
    visit.open(&sign_in_page(), "Sign out");
    let earlier = sign_in_page();
    gateway.run(&["password", "ann"], "").unwrap();
    assert_eq!(visit.status_of("/files", None, true), 401);
    visit.open(&earlier, "session has ended");
    visit.open(&sign_in_page(), "Sign out");
    assert_eq!(visit.status_of("/files", None, true), 200);
    // So does removing them (Y10).
    gateway.run(&["remove", "ann"], "").unwrap();
    assert_eq!(visit.status_of("/files", None, true), 401);
}

#[test]
fn y8_y9_a_departed_node_is_revoked_only_by_its_id_and_no_node_signs_in() {
    let visit = Visit::start();
    let admin = |words: &str| visit.studio.administer(&Vec::from_iter(words.split(' ')));
    let invitation = admin("invite --office farm --ephemeral --all-projects --json").unwrap();
    let invitation: Value = serde_json::from_str(&invitation).unwrap();
    let join = |night: &str| {
        let data = visit.studio.scratch().join(night);
        let mut join = rushes(&["join", invitation["token"].as_str().unwrap(), "--name=node"]);
        succeed(join.args(["--listen=127.0.0.1:9", "--data"]).arg(&data));
        data
    };
    let last = rushes_hub_api::Enrolment::load(&join("last night")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let hub = rushes_hub_api::HubClient::for_command(&last).unwrap();
        hub.wait_for_hub(std::time::Duration::from_secs(30)).await.unwrap();
        hub.manage(rushes_ledger::Action::Leave).await.unwrap();
    });
    let told = fail(rushes(&["admin", "sign-in", "--data"]).arg(join("tonight")));
    assert!(told.contains("ephemeral node cannot sign in"), "{told}");
    for verb in ["revoke", "let-go"] {
        let told = format!("{:#}", admin(&format!("admin {verb} node")).unwrap_err());
        assert!(told.contains(&last.member.id.to_string()) && told.contains("departed"), "{told}");
    }

    visit.sign_in_from("hub-1");
    visit.open("/machines/departed", "node");
    visit.click("Revoke…");
    visit.wait_for_text("token still works");
    visit.click("Revoke node");
    visit.wait_for_text("Revoked on");
    assert!(admin("admin revoke node").unwrap().contains("Revoked node"));
}
