//! B6: writes that reach the bucket after their sender has moved on.

use std::collections::BTreeSet;
use std::sync::mpsc;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use super::later_log::{back_up, lose_hub, users};
use super::{restore, save_recovery_key};
use crate::hub_faults::{assert_has, commit};
use crate::support::*;

/// Lets held PUTs of `names` go, and waits until the bucket has taken them.
fn land(s3: &S3, held: impl Iterator<Item = mpsc::Sender<()>>, names: &str) {
    s3.proxy.take_answered();
    let mut left = held.map(|it| it.send(())).filter(Result::is_ok).count();
    assert!(left > 0);
    wait_until("they have landed", || {
        let answered = s3.proxy.take_answered().into_iter().map(|it| it.request);
        let landed = answered.filter(|it| it.starts_with("PUT") && it.contains(names));
        left = left.saturating_sub(landed.count());
        left == 0
    });
}

#[test]
fn h116_no_late_write_erases_a_backup() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let key_file = save_recovery_key(&studio, "hub-1");
    (0..4).for_each(|_| drop(back_up(&studio)));
    let ((holding, held), mut seen) = (mpsc::channel(), BTreeSet::new());
    s3.proxy.set(move |it| {
        if !(it.starts_with("PUT") && it.contains("-manifest") && seen.insert(it.to_owned())) {
            return AT_ONCE;
        }
        let (release, released) = mpsc::channel();
        holding.send(release).map_or(AT_ONCE, |()| Treatment::Await(released))
    });
    let made = [(); 2].map(|()| back_up(&studio));
    land(&s3, held.try_iter(), "-manifest");
    for number in made {
        succeed(&mut restore(&studio, &key_file, &["--drill", "--backup", &number]));
    }
}

#[test]
fn u8_without_conditional_writes_an_old_hubs_late_segment_replaces_none_of_the_restored_ones() {
    let s3 = S3::start().unwrap();
    let unconditional = |head: &str| match head.contains("\nif-none-match:") {
        true => Treatment::refusal(501, "NotImplemented"),
        false => AT_ONCE,
    };
    s3.proxy.set_by_headers(unconditional);
    let mut spec = Studio::spec(&[("soho", 2)]).over_s3(s3.proxy.address);
    spec.store_arguments.push("--accept-no-fencing".into());
    let studio = Studio::up(&spec);
    let (key_file, a) = (save_recovery_key(&studio, "hub-1"), studio.workstation("soho-1"));
    commit(&a, "film/cut");
    (0..2).for_each(|_| drop(back_up(&studio)));
    let (holding, held) = mpsc::channel();
    s3.proxy.set(move |it| {
        if !(it.starts_with("PUT") && it.contains("/v1/log/")) {
            return AT_ONCE;
        }
        let (release, released) = mpsc::channel();
        holding.send(release).map_or(AT_ONCE, |()| Treatment::Await(released))
    });
    std::fs::create_dir(a.path("film/shots")).unwrap();
    let first = held.recv_timeout(PATIENCE).unwrap();
    studio.wipe(&["hub-1", "soho-1"]).unwrap();
    studio.kill(&["store-1"]).unwrap();
    s3.proxy.set_by_headers(unconditional);
    studio.start(&["store-1"]).unwrap();

    lose_hub(&studio, &key_file, &["--others-are-gone"]);
    wait_for("a grant", || studio.administer(&["admin", "grant", "cleo", "film", "viewer"]).ok());
    studio.kill(&["hub-1"]).unwrap();
    land(&s3, held.try_iter().chain([first]), "/v1/log/");
    lose_hub(&studio, &key_file, &["--others-are-gone"]);
    assert_has(&studio.workstation("soho-2"), &["film/cut"]);
    assert!(users(&studio).contains("cleo"));
}
