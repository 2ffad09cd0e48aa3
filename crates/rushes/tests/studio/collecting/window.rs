//! The collector beside drafts that have freed their disk.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;

use rushes_lab::load::save::close;

use super::{PLATE, Years, footage};
use crate::support::*;

const DISK_BYTES: u64 = 80 * MIB;
const MOVIE: &str = "ad/master.mov";

fn with_a_small_disk() -> Years {
    let adjust = |spec| Spec { cache_bytes: 16 * MIB, ..spec };
    Years::up_after(adjust, |lab| lab.limit_disk("soho-1", DISK_BYTES))
}

fn more_than_the_disk() -> Vec<u8> {
    random_bytes(9, DISK_BYTES + 10 * MIB)
}

fn save_and_purge(it: &Years, project: &str, bytes: &[u8]) {
    it.b.write(format!("{project}/same.mov"), bytes);
    it.b.rushes(&["sync", ".", "--archived"]);
    fs::remove_dir_all(it.b.path(project)).unwrap();
    it.b.sync();
    it.admin(&["purge", project, "--now", "--yes"]);
}

#[test]
fn d65_an_edit_that_has_freed_its_disk_outlives_the_version_that_it_began_with() {
    let (it, more) = (with_a_small_disk(), more_than_the_disk());
    it.save(PLATE, 1);
    it.retain_a_week();
    let mut file = File::options().write(true).open(it.a.path(PLATE)).unwrap();
    file.seek(SeekFrom::End(0)).unwrap();
    file.write_all(&more).unwrap();
    it.b.sync();
    assert!(it.b.read(PLATE) == footage(1));
    it.b.write(PLATE, footage(2));
    it.b.rushes(&["sync", ".", "--archived"]);
    it.pass(15, &[]);
    it.admin(&["collect"]);
    close(file).unwrap();
    sync(&it.a, &it.b);
    let kept = it.b.history(PLATE).pop().unwrap();
    assert!(fs::read(kept["file"].as_str().unwrap()).unwrap() == [footage(1), more].concat());
    it.admin(&["verify"]);
}

#[test]
fn a_purge_of_the_same_bytes_spares_what_a_crashed_writer_had_freed() {
    let (it, movie) = (with_a_small_disk(), more_than_the_disk());
    it.a.write(MOVIE, "");
    it.a.sync();
    let file = File::options().write(true).open(it.a.path(MOVIE)).unwrap();
    file.write_all_at(&movie, 0).unwrap();
    it.studio.kill(&["soho-1"]).unwrap();
    save_and_purge(&it, "film", &movie);
    it.studio.start(&["soho-1"]).unwrap();
    sync(&it.a, &it.b);
    let kept = it.a.history(MOVIE).pop().unwrap();
    assert!(fs::read(kept["file"].as_str().unwrap()).unwrap() == movie);
    it.admin(&["verify"]);
}

#[test]
fn d66_a_purge_takes_what_a_writer_had_freed_and_saved_once_it_is_let_go_of() {
    let it = with_a_small_disk();
    it.a.write(PLATE, more_than_the_disk());
    it.a.rushes(&["sync", ".", "--archived"]);
    it.a.shell("rm -r film");
    it.a.sync();
    it.studio.kill(&["soho-1"]).unwrap();
    assert!(it.admin(&["purge", "film", "--now", "--yes"])["pending"].is_object());
    it.let_go(&["soho-1", "--purge", "film"]);
    let round = &it.admin(&["purge", "film", "--now", "--yes"])["round"];
    assert!(round["shared_blocks"] == 0 && round["held_blocks"] == 0, "{round}");
    assert_eq!(it.bucket_mib(), 0);
}

#[test]
fn limit_d66_the_blocks_of_an_unsent_draft_stay_and_are_reported_until_its_writer_is_let_go() {
    let it = with_a_small_disk();
    it.b.write(PLATE, "");
    sync(&it.b, &it.a);
    let file = File::options().write(true).open(it.a.path(PLATE)).unwrap();
    file.write_all_at(&more_than_the_disk(), 0).unwrap();
    it.studio.kill(&["soho-1"]).unwrap();
    it.b.shell("rm -r film");
    it.b.sync();
    let said = it.studio.administer(&["admin", "purge", "film", "--now", "--yes"]).unwrap();
    assert!(said.contains("Blocks that stay, as a workstation's unsent work has them"), "{said}");
    assert!(said.contains("soho-1") && said.contains("let-go"), "{said}");
    assert!(it.bucket_mib() > 0);
    it.let_go(&["soho-1"]);
    it.admin(&["collect"]);
    assert_eq!(it.bucket_mib(), 0);
}
