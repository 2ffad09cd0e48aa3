//! A laptop in another office, which has a route to its own.

use super::*;

const REEL_BYTES: u64 = 16 * MIB;
/// Numbered names would be a sequence, and one reader's read-ahead would count as the next one's traffic.
const REELS: [&str; 3] = ["show/titles.mov", "show/chase.mov", "show/finale.mov"];

#[test]
fn a_visiting_laptop_leaves_its_home_uplink_alone_and_rejoins_when_it_is_back() {
    let mut spec = Spec { dns_and_dhcp: true, ..Studio::spec(&[("soho", 4), ("leith", 1)]) };
    (spec.links.uplink, spec.links.rtt) = (Some(Rate::mbit(400)), Some(Duration::from_millis(4)));
    let studio = Studio::up(&spec);
    let [laptop, desk, author] = ["soho-4", "soho-1", "leith-1"].map(|it| studio.workstation(it));
    for seed in 0..3 {
        author.write(REELS[seed as usize], random_bytes(seed, REEL_BYTES));
    }
    author.sync();
    let read = |reader: &Workstation, seed: u64, office: &str| {
        reader.sync();
        let before = studio.traffic(office).unwrap();
        assert!(reader.read(REELS[seed as usize]) == random_bytes(seed, REEL_BYTES));
        let traffic = studio.traffic(office).unwrap() - before;
        traffic.rx_bytes + traffic.tx_bytes
    };
    let meanwhile = || {
        // Long enough to be given up for dead, and to be heard again from the new address.
        thread::sleep(Duration::from_secs(10));
        for (reader, seed, spared) in [(&laptop, 0, "soho"), (&desk, 1, "leith")] {
            let bytes = read(reader, seed, spared);
            assert!(bytes < REEL_BYTES / 10, "{bytes} bytes crossed the uplink of {spared}");
        }
        laptop.wait_for_status("office_machines", 1);
        desk.wait_for_status("office_machines", 3);
        wait_until_status_says(&laptop, "too far");
        laptop.write("show/render.mov", random_bytes(3, REEL_BYTES));
        sync(&laptop, &desk);
        assert!(desk.read("show/render.mov") == random_bytes(3, REEL_BYTES));
    };
    studio.visit("soho-4", "leith", meanwhile).unwrap();

    laptop.wait_for_status("office_machines", 4);
    desk.wait_for_status("office_machines", 4);
    assert!(read(&laptop, 1, "soho") < REEL_BYTES / 2, "its office did not feed it");
}
