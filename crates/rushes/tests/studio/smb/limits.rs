//! What the drive does no better than plain Samba. Each test makes the same requests of both.

use super::clients::both;
use super::*;

/// A Samba with the same settings on a local folder, which has `p/f`. Returns that `p` too.
fn plain(studio: &Studio, a: &Workstation, name: &str) -> (Gateway, PathBuf) {
    let shared = studio.scratch().join("local");
    a.shell(&format!("mkdir -p {shared:?}/p; cd {shared:?}; printf v1 > p/f; chmod -R a+rwX ."));
    (Gateway::serve(studio, a, &shared, studio.scratch().join(name)), shared.join("p"))
}

/// A client closes the files of a program that has been killed.
#[test]
fn limit_u1_a_replacement_that_is_closed_short_takes_the_files_place() {
    let (gateway, studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); ann.get('f'); file = ann.open('f', WRITE, OVERWRITE)
ann.set_size(file, 8); file.write(b'half'); file.close(); print(ann.get('f').decode())";
    for samba in [plain(&studio, &a, "plain").0, gateway] {
        assert_eq!(samba.play(&a, &b, steps), "half\0\0\0\0\n");
    }
    assert_eq!(story(&b, "p/f"), ["v1", "half\0\0\0\0"]);
    assert_told(&a, "may be unfinished");
}

#[test]
fn limit_o161_a_stream_whose_replacement_is_too_large_is_left_empty() {
    let (gateway, studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); ann.put('f:note', b'approved'); print(ann.get('f:note'))
try: ann.put('f:note', bytes(1 << 16))
except exceptions.SMBResponseException: print(ann.get('f:note'))";
    for samba in [plain(&studio, &a, "plain").0, gateway] {
        assert_eq!(samba.play(&a, &b, steps), "b'approved'\nb''\n");
    }
}

#[test]
fn limit_f17_a_name_with_very_many_stray_bytes_is_not_listed() {
    let (gateway, studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let (control, local) = plain(&studio, &a, "plain");
    for (samba, folder) in [(&control, local), (&gateway, a.path("p"))] {
        a.shell(&format!(r"cd {folder:?}; touch stray$(printf '\351%.0s' $(seq 64))"));
        assert_eq!(fs::read_dir(folder).unwrap().count(), 2);
        // Plain Samba's listing may also end there, with an error.
        let listed = samba.client(ANN, "ls p/*").output().unwrap().stdout;
        let listed = String::from_utf8_lossy(&listed);
        assert!(listed.contains(" .. ") || listed.contains("listing"), "{listed}");
        assert!(!listed.contains("stray"), "{listed}");
    }
    assert!(succeed(&mut gateway.client(ANN, "ls p/*")).contains(" f "));
}

#[test]
fn limit_u29_share_modes_do_not_reach_a_second_samba() {
    let (gateway, studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let second = Gateway::serve(&studio, &b, &b.mount, studio.scratch().join("second"));
    let [(control, local), (other, _)] = ["plain", "other"].map(|it| plain(&studio, &a, it));
    for (first, second) in [(control, other), (gateway, second)] {
        let steps = format!(
            "ann = Client(ANN).open('f', WRITE, share=0)
try: Client(BOB).open('f')
except exceptions.SharingViolation: print('refused')
port = {}; bob = Client(BOB).open('f', WRITE, share=0); print(ann.read(0, 2), bob.read(0, 2))
for file, text in (ann, b'ann'), (bob, b'bob'): file.write(text); file.close(); sync()",
            second.port
        );
        assert_eq!(first.play(&a, &b, &steps), "refused\nb'v1' b'v1'\n");
    }
    // Only the drive keeps both.
    assert_eq!(fs::read_to_string(local.join("f")).unwrap(), "bob");
    assert_eq!(both(&b, "p/f"), ["ann", "bob"]);
}
