//! R13: DNS that is silent or slow, and addresses that change.

use std::net::UdpSocket;
use std::process::Command;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sched::{CloneFlags, unshare};
use rushes_lab::studio::dns::{answer, host_name};

use crate::support::*;

/// Longer than any attempt to connect.
const SLOW_ANSWER: Duration = Duration::from_secs(3);

/// Moves this thread, and all that it starts, to a loopback network with a name server of its own.
/// `a-b-c-d.test` is that address. Queries are held while the lock is written, and `delay` longer.
fn private_dns() -> (Arc<RwLock<Duration>>, tempfile::NamedTempFile) {
    unshare(CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWNS).unwrap();
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "nameserver 127.0.0.53\noptions timeout:30 attempts:2\n").unwrap();
    succeed(Command::new("mount").args(["--make-rprivate", "/"]));
    succeed(Command::new("mount").arg("--bind").arg(settings.path()).arg("/etc/resolv.conf"));
    succeed(Command::new("ip").args(["link", "set", "lo", "up"]));
    let socket = Arc::new(UdpSocket::bind("127.0.0.53:53").unwrap());
    let delay = Arc::new(RwLock::new(Duration::ZERO));
    let held = delay.clone();
    thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((_, asker)) = socket.recv_from(&mut query) {
            let (socket, held) = (socket.clone(), held.clone());
            thread::spawn(move || {
                let delay = *held.read().unwrap();
                thread::sleep(delay);
                socket.send_to(&answer(&query).unwrap(), asker)
            });
        }
    });
    (delay, settings)
}

fn advertise(studio: &Studio, name: &str, host: &str) {
    let node = studio.node(name).unwrap();
    let (address, data) = (format!("{host}:{}", node.address.port()), node.data.to_str().unwrap());
    studio.stop(&[name]).unwrap();
    studio.rushes(name, &["admin", "readdress", "--advertise", &address, "--data", data]).unwrap();
    studio.start(&[name]).unwrap();
}

#[test]
fn r13_silent_dns_holds_up_no_start_read_or_save_and_slow_dns_is_enough() {
    let (dns, _settings) = private_dns();
    let (studio, desk, colleague) = Studio::pair();
    for name in ["store-1", "soho-1"] {
        advertise(&studio, name, &host_name(*studio.node(name).unwrap().address.ip()));
    }
    let clip = random_bytes(1, 8 * MIB);
    desk.write("show/clip.mov", &clip);
    desk.sync();
    desk.rushes(&["pin", "show"]);
    studio.stop(&["soho-1"]).unwrap();

    let mut silence = dns.write().unwrap();
    let began = Instant::now();
    studio.start(&["soho-1"]).unwrap();
    while began.elapsed() < Duration::from_secs(8) {
        assert!(desk.read("show/clip.mov") == clip);
        desk.write("show/notes.txt", "saved");
        thread::sleep(Duration::from_millis(500));
    }
    assert!(began.elapsed() < Duration::from_secs(25), "waited for DNS");
    // One lookup a name, however often it is dialled.
    let threads =
        fs::read_dir(format!("/proc/{}/task", studio.node("soho-1").unwrap().pid.unwrap()));
    let names = threads.unwrap().map(|task| fs::read_to_string(task.unwrap().path().join("comm")));
    assert_eq!(names.flatten().filter(|name| name == "dns\n").count(), 2);

    *silence = SLOW_ANSWER;
    drop(silence);
    sync(&desk, &colleague);
    assert_eq!(colleague.text("show/notes.txt"), "saved");
}

fn with_dhcp() -> Studio {
    Studio::up(&Spec { dns_and_dhcp: true, ..Studio::spec(&[("soho", 3)]) })
}

#[test]
fn r13_a_machine_that_gets_a_new_address_or_starts_without_one_rejoins() {
    let studio = with_dhcp();
    let (laptop, desk) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    for restarts in [false, true] {
        studio.wait_for_offices().unwrap();
        let meanwhile = || {
            desk.wait_for_status("office_machines", 2);
            if restarts {
                studio.crash_and_restart("soho-1");
            }
        };
        studio.move_address("soho-1", meanwhile).unwrap();
        let address = *studio.node("soho-1").unwrap().address.ip();
        desk.wait_for_status("office_machines", 3);
        laptop.wait_for_status("office_machines", 3);
        wait_until("the hub has the new address", || {
            let machines = studio.administer(&["admin", "machines", "--json"]).unwrap();
            machines.contains(&format!("{address}:"))
        });
        laptop.write("show/notes.txt", address.to_string());
        sync(&laptop, &desk);
        assert_eq!(desk.text("show/notes.txt"), address.to_string());
    }
}

#[test]
fn r13_a_call_to_the_hub_from_the_old_address_is_not_waited_out() {
    /// That call has four seconds left. A busy test machine may be as slow, but not every time.
    const PROMPT: Duration = Duration::from_millis(2500);
    let studio = with_dhcp();
    let laptop = studio.workstation("soho-1");
    let is_prompt = |_| {
        studio.move_address("soho-1", || laptop.wait_for_status("online", false)).unwrap();
        let began = Instant::now();
        laptop.wait_for_status("online", true);
        began.elapsed() < PROMPT
    };
    assert!((0..5).any(is_prompt));
}
