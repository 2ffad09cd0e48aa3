//! B7: the bucket goes back, so that the hub has a save or its receipt, and the bucket lacks its blocks.

use super::*;

const COMP: &str = "film/comp.exr";

/// As a copy does that takes the blocks before the log.
fn go_back_to_a_copy_without_blocks(studio: &Studio) {
    let go_back = nightly_copy(studio);
    let blocks = studio.scratch().join("copy/v1/blocks");
    succeed(Command::new("find").arg(blocks).args(["-type", "f", "-delete"]));
    go_back();
}

#[test]
fn e11_a_receipt_ends_with_the_server_that_is_put_back() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/notes"]);
    studio.stop(&["hub-1", "store-1"]).unwrap();
    let (bucket, copy) = (studio.node("store-1").unwrap().bucket(), studio.scratch().join("copy"));
    studio.back_up_disk("store-1").unwrap();
    studio.back_up_disk("hub-1").unwrap();
    succeed(Command::new("cp").arg("-a").args([&bucket, &copy]));
    // The author hears nothing that the copy lacks.
    studio.stop(&[&a.name, &b.name, "oslo-1"]).unwrap();
    studio.start(&["hub-1", "store-1"]).unwrap();
    studio.administer(&["admin", "verify"]).unwrap();
    studio.kill(&["hub-1"]).unwrap();
    studio.start(&[&a.name]).unwrap();

    let comp = random_bytes(1, 3 * MIB);
    a.write(COMP, &comp);
    wait_until("it has a receipt", || a.status()["changes"][0]["state"] == "waiting");
    ["hub-1", "store-1"].iter().for_each(|it| studio.roll_back_disk(it).unwrap());
    fs::remove_dir_all(&bucket).unwrap();
    succeed(Command::new("cp").arg("-a").args([&copy, &bucket]));
    studio.start(&["hub-1", "store-1", &b.name]).unwrap();
    a.rushes(&["sync", "--archived"]);
    studio.wipe(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read(COMP) == comp);
}

#[test]
fn e12_a_save_whose_blocks_the_copy_lacks_is_archived_again() {
    let (studio, a, b) = pair();
    let comp = random_bytes(1, 3 * MIB);
    a.write(COMP, &comp);
    a.rushes(&["sync", "--archived"]);
    go_back_to_a_copy_without_blocks(&studio);
    a.rushes(&["sync", "--archived"]);
    studio.wipe(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read(COMP) == comp);
}

#[test]
fn e12_one_that_nobody_has_is_named_as_lost_and_is_not_called_archived() {
    let (studio, a, _) = pair();
    a.write(COMP, random_bytes(1, 3 * MIB));
    a.rushes(&["sync", "--archived"]);
    studio.stop(&[&a.name]).unwrap();
    fs::remove_dir_all(a.data.join("cache")).unwrap();
    go_back_to_a_copy_without_blocks(&studio);
    studio.start(&[&a.name]).unwrap();
    assert!(a.rushes_fails(&["sync", "--archived"]).contains("/film/comp.exr was lost"));
    assert_told(&a, "was lost when the bucket went back");
    assert_eq!(a.status()["unarchived"], 1);
    a.write(COMP, "made again");
    a.rushes(&["sync", "--archived"]);
}

#[test]
fn e12_everyone_is_told_of_the_missing_blocks_of_an_author_that_never_returns() {
    let (studio, a, b) = pair();
    a.write(COMP, random_bytes(1, 3 * MIB));
    a.write("other/notes", "");
    a.rushes(&["sync", "--archived"]);
    studio.wipe(&[&a.name]).unwrap();
    go_back_to_a_copy_without_blocks(&studio);
    assert!(b.rushes_fails(&["sync", "--archived"]).contains("/film/comp.exr was lost"));
    b.rushes(&["sync", "other", "--archived"]);
    let assert_named = |version: &str| {
        let words = format!("has blocks of {version} that cannot be found");
        assert_told(&studio.workstation("oslo-1"), &words);
        let status = || studio.administer(&["admin", "status"]).unwrap();
        wait_until("admins are told", || status().contains(&format!("/{COMP} {words}")));
    };
    assert_named("its current version");
    studio.administer(&["admin", "verify"]).unwrap_err();

    studio.crash_and_restart("hub-1");
    b.sync();
    b.shell(&format!("rm {COMP}"));
    b.rushes(&["sync", "--archived"]);
    assert_named("version 1");
}

#[test]
fn e12_another_office_is_asked_for_them_though_nobody_reads_or_verifies() {
    let (studio, a, b) = pair();
    let comp = random_bytes(1, 3 * MIB);
    a.write(COMP, &comp);
    a.rushes(&["sync", "--archived"]);
    b.sync();
    assert!(b.read(COMP) == comp);
    studio.wipe(&[&a.name]).unwrap();
    studio.stop(&[&b.name]).unwrap();
    go_back_to_a_copy_without_blocks(&studio);
    let far = studio.workstation("oslo-1");
    far.sync();
    let lacking = || {
        let status = studio.administer(&["admin", "status", "--json"]).unwrap();
        serde_json::from_str::<Value>(&status).unwrap()["lacking"].clone()
    };
    wait_until("it is named", || lacking()["versions"][0]["path"] == format!("/{COMP}"));
    studio.start(&[&b.name]).unwrap();
    wait_until("it is mended", || lacking()["versions"] == json!([]));
    studio.wipe(&[&b.name]).unwrap();
    far.rushes(&["sync", "--archived"]);
    assert!(far.read(COMP) == comp);
}

#[test]
fn u19_a_lost_save_whose_blocks_have_left_its_office_comes_back_from_another() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/notes"]);
    let go_back = nightly_copy(&studio);
    let comp = random_bytes(1, 3 * MIB);
    a.write(COMP, &comp);
    a.rushes(&["sync", "--archived"]);
    b.sync();
    assert!(b.read(COMP) == comp);
    studio.stop(&[&a.name]).unwrap();
    fs::remove_dir_all(a.data.join("cache")).unwrap();
    go_back();
    studio.start(&[&a.name]).unwrap();
    let far = studio.workstation("oslo-1");
    far.sync();
    let back = wait_for("the save is back", || recovered(&far, COMP).pop());
    assert!(far.read(&back) == comp);
}

fn stored_blocks(studio: &Studio) -> impl Iterator<Item = std::path::PathBuf> {
    let folders = fs::read_dir(studio.node("store-1").unwrap().bucket().join("v1/blocks")).unwrap();
    folders.flat_map(|it| fs::read_dir(it.unwrap().path()).unwrap()).map(|it| it.unwrap().path())
}

#[test]
fn e12_sync_archived_mends_a_bucket_that_was_swapped_and_the_rotten_blocks_that_a_copy_inherits() {
    let (studio, a, b) = pair();
    let [comp, take] = [1, 2].map(|seed| random_bytes(seed, 2 * MIB));
    a.write(COMP, &comp);
    a.rushes(&["sync", "--archived"]);
    studio.stop(&["store-1"]).unwrap();
    stored_blocks(&studio).for_each(|it| fs::remove_file(it).unwrap());
    studio.start(&["store-1"]).unwrap();
    a.write("film/take.mov", &take);
    a.rushes(&["sync", "--archived"]);
    studio.administer(&["admin", "verify"]).unwrap();

    for path in stored_blocks(&studio).filter(|it| it.metadata().unwrap().len() > 10_000) {
        let file = fs::File::options().write(true).open(path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rotten", 5000).unwrap();
        file.set_modified(modified).unwrap();
    }
    a.shell("cp film/take.mov film/copy.mov; printf marks >> film/comp.exr");
    a.rushes(&["sync", "--archived"]);
    studio.wipe(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read("film/copy.mov") == take && b.read(COMP) == [&comp[..], b"marks"].concat());
}

#[test]
fn e12_a_store_notices_that_its_bucket_has_every_stamp_and_lacks_the_latest_blocks() {
    let (studio, a, b) = pair();
    a.write(COMP, random_bytes(1, 2 * MIB));
    a.rushes(&["sync", "--archived"]);
    let kept = studio.node("store-1").unwrap().data.join("bucket-stamp");
    wait_until("the store has kept a stamp", || kept.exists());
    studio.stop(&[&a.name, "store-1"]).unwrap();
    stored_blocks(&studio).for_each(|it| fs::remove_file(it).unwrap());
    studio.start(&["store-1"]).unwrap();
    wait_until("the hub has heard", || {
        studio.administer(&["admin", "audit"]).unwrap().contains("an older copy")
    });
    assert!(b.rushes_fails(&["sync", "--archived"]).contains(COMP));
    studio.start(&[&a.name]).unwrap();
    a.rushes(&["sync", "--archived"]);
    b.rushes(&["sync", "--archived"]);
    studio.administer(&["admin", "verify"]).unwrap();
}
