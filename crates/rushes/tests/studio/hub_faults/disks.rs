//! A replica's disk that fails, fills, or differs from what the kernel has cached of it.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::hub_faults::{commit, hub_command};
use crate::support::*;

/// After a failed sync the kernel goes on showing pages that the disk never got, and calls them
/// clean. Here the disk is changed beneath the cache, which leaves the same.
#[test]
fn a_replica_starts_from_its_disk_and_not_from_cached_pages() {
    let studio = Studio::up_after(&Studio::spec(&[("soho", 1)]), |lab| {
        give_own_disk(lab, "hub-1");
        Ok(())
    });
    let name = "only-in-the-cache";
    commit(&studio.workstation("soho-1"), &format!("{name}/cut"));
    studio.stop(&["hub-1"]).unwrap();

    let image = studio.node("hub-1").unwrap().disk().with_extension("ext4");
    let (bytes, disk) = (fs::read(&image).unwrap(), fs::File::options().write(true).open(image));
    let disk = disk.unwrap();
    for (number, page) in bytes.chunks(4096).enumerate().filter(|(_, page)| **page != [0; 4096]) {
        if page.windows(name.len()).any(|window| window == name.as_bytes()) {
            disk.write_all_at(&[0; 4096], number as u64 * 4096).unwrap();
        }
    }
    let mut alone = hub_command(&studio, "hub-1", &["override", "--alone", "--others-are-gone"]);
    let refusal = fail(&mut alone);
    assert!(refusal.contains("is damaged"), "{refusal}");
}

#[test]
fn a_replica_with_no_room_for_the_hubs_state_stops_and_says_why() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    fs::create_dir(a.path("film")).unwrap();
    for number in 0..1000 {
        let target =
            String::from_iter(random_bytes(number, 4000).iter().map(|it| char::from(48 + it % 64)));
        std::os::unix::fs::symlink(target, a.path(format!("film/{number}"))).unwrap();
    }
    a.sync();
    // Its log now starts after all that, so a newcomer must be sent the state.
    studio.stop(&["hub-1"]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &["override", "--alone", "--others-are-gone"]));
    studio.start(&["hub-1"]).unwrap();

    let small = studio.add(Role::Hub, None).unwrap();
    studio.limit_disk(&small.name, 4 * MIB).unwrap();
    // It may stop before it is seen to have started.
    drop(studio.start(&[&small.name]));
    wait_until("it has said why it stopped", || {
        let log = fs::read_to_string(&small.log).unwrap();
        log.contains("this hub replica has stopped") && log.contains("No space left")
    });
}
