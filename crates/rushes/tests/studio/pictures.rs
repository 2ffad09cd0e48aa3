//! Footage made from pictures: the lab's benchmark on it, and `rushes estimate`.

use std::fs;
use std::path::Path;
use std::process::Command;

use rushes_lab::load::Content;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

/// A folder with one grainy gradient, beside a file that is no picture.
fn stills() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("notes.txt"), "not a picture").unwrap();
    let pattern = ["--pattern", "fill:left=0.1,0.2,0.3:right=0.9,0.6,0.4", "800x600", "3"];
    let grain = ["--noise:type=gaussian:stddev=0.005", "-d", "half", "-o", "still.exr"];
    succeed(Command::new("oiiotool").current_dir(&folder).args(pattern).args(grain));
    folder
}

fn json(words: &[&str], path: &Path) -> Value {
    serde_json::from_str(&succeed(rushes(words).arg(path).arg("--json"))).unwrap()
}

#[test]
fn a_crowd_checks_every_byte_of_pictures_and_is_cold_in_each_round() {
    let stills = stills();
    let crowd = ["lab", "bench", "crowd", "--readers=3", "--size=32MiB", "--rounds=2"];
    let report =
        json(&[&crowd[..], &["--case=frames,v2-shot", "--pictures"]].concat(), stills.path());
    assert_eq!(report["repeated_bytes"], 0);
    assert_eq!(report["frames"]["bytes_checked"], 3 * report["size_bytes"].as_u64().unwrap());
    for (case, expected) in [("frames", 0.25..0.7), ("v2-shot", 0.01..0.2)] {
        for pulled in report[case]["uplink_over_one_copy_rounds"].as_array().unwrap() {
            assert!(expected.contains(&pulled.as_f64().unwrap()), "{case}: {report}");
        }
    }
}

#[test]
fn an_estimate_tells_pictures_from_noise_and_a_sample_agrees_with_it() {
    let (stills, folder) = (stills(), tempfile::tempdir().unwrap());
    let mut make = rushes(&["lab", "footage", "--size=32MiB", "--pictures"]);
    succeed(make.arg(stills.path()).arg(folder.path()));
    fs::write(folder.path().join("noise.BIN"), Content::new(1).bytes(3_000_000)).unwrap();
    fs::write(folder.path().join("empty.dpx"), "").unwrap();
    let share = |report: &Value, format: &str, of: &str| {
        let bytes = |name: &str| report["formats"][format][name].as_f64().unwrap();
        bytes(of) / bytes("plain_bytes")
    };

    let whole = json(&["estimate"], folder.path());
    assert!((0.25..0.7).contains(&share(&whole, "dpx", "stored_bytes")), "{whole}");
    assert!((1.0..1.01).contains(&share(&whole, "bin", "stored_bytes")), "{whole}");
    let sampled = json(&["estimate", "--sample=8MiB"], folder.path());
    assert!(share(&sampled, "dpx", "read_bytes") < 0.3, "{sampled}");
    let error = share(&sampled, "dpx", "stored_bytes") - share(&whole, "dpx", "stored_bytes");
    assert!(error.abs() < 0.03, "{sampled}");
    let again = json(&["estimate", "--after", folder.path().to_str().unwrap()], folder.path());
    assert_eq!(again["total"]["stored_bytes"], 0);
    assert!(fail(&mut rushes(&["estimate", "/no/such/folder"])).contains("/no/such/folder"));
}
