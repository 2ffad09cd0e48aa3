//! Software that lives on the drive, and the settings of a project that it needs.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;

use crate::support::*;

/// Both know the project `p`, which has these settings. The first is a desk.
fn pair(wait_for_hub: &str, settings: &[&str]) -> (Studio, Workstation, Workstation) {
    let second =
        |lab: &rushes_lab::Lab| lab.set_arguments("soho-2", &["--wait-for-hub", wait_for_hub]);
    let studio = Studio::up_after(&Studio::spec(&[("soho", 2)]), second);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    fs::create_dir(a.path("p")).unwrap();
    sync(&a, &b);
    studio.administer(&[&["admin", "project", "p"], settings].concat()).unwrap();
    sync(&a, &b);
    (studio, a, b)
}

/// Runs a script in `p`, with what `scripts/test` has fetched, and none of this account's settings.
#[track_caller]
fn run(studio: &Studio, workstation: &Workstation, script: &str) -> String {
    let home = studio.scratch();
    workstation.shell(&format!(
        r#"packages=${{XDG_CACHE_HOME:-$HOME/.cache}}/rushes-tools/packages
        test -d $packages || {{ echo "scripts/test has not fetched $packages" >&2; exit 1; }}
        unset ${{!PYTHON@}} ${{!PIP_@}} ${{!MAMBA@}} ${{!CONDA@}} ${{!REZ@}} ${{!XDG@}}
        export HOME={} PATH=/usr/bin:/bin PIP_NO_INDEX=1 PIP_FIND_LINKS=$packages PIP_QUIET=1
        pip() {{ python3 $(echo $packages/pip-*.whl)/pip --python env/bin/python "$@"; }}
        cd p
        {script}"#,
        home.display()
    ))
}

#[test]
fn n6_pip_installs_upgrades_and_removes_a_package_that_every_desk_imports() {
    let (studio, a, b) = pair("off", &[]);
    let import = "env/bin/python -c 'import packaging.markers; print(packaging.__version__)'";
    run(&studio, &a, "python3 -m venv --without-pip env");
    for (installer, other, version) in [(&a, &b, "24.1"), (&b, &a, "24.2")] {
        run(&studio, installer, &format!("pip install packaging=={version}"));
        sync(installer, other);
        studio.go_offline(installer);
        assert_eq!(run(&studio, other, import).trim(), version);
        studio.go_online(installer);
        assert_eq!(run(&studio, installer, import).trim(), version);
        converge(&a, &b);
        assert_eq!(run(&studio, other, "find env -name 'markers.*.pyc' | wc -l").trim(), "1");
    }
    run(&studio, &a, "pip uninstall -y packaging");
    sync(&a, &b);
    assert_eq!(run(&studio, &b, "ls env/lib/*/site-packages; rm -r env"), "");
    converge(&b, &a);
    assert!(names_in(a.path("p")).is_empty());
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn n8_micromamba_installs_packages_that_have_twins() {
    let (studio, a, b) = pair("off", &["--case=sensitive", "--links=copy"]);
    run(
        &studio,
        &a,
        "$packages/micromamba create -q -y --offline -r $HOME/mamba -p $PWD/env $packages/*.conda",
    );
    sync(&a, &b);
    let describe = "cd env; for name in 2621A hp2621a hp2621A; do
        bin/infocmp -A share/terminfo $name | head -1 | grep -o '[^/]*$'; done
        echo ran | bin/bzip2 | bin/bzcat";
    assert_eq!(run(&studio, &b, describe), "2621A\nhp2621a\nhp2621A\nran\n");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn rez_runs_from_the_drive_and_each_launch_on_a_farm_has_the_latest_release() {
    let (studio, a, b) = pair("all", &[]);
    run(&studio, &a, "python3 -m venv --without-pip env; pip install --no-compile rez");
    for version in ["1.0", "1.1"] {
        let package = format!(
            "name = 'tool'\nversion = '{version}'\ndef commands():\n    env.PATH.append('{{root}}')\n"
        );
        a.write(format!("p/releases/tool/{version}/package.py"), package);
        a.write(format!("p/releases/tool/{version}/render"), format!("echo {version}"));
        a.sync();
        let launch = "REZ_PACKAGES_PATH=$PWD/releases \
            env/bin/python env/bin/rez-env --shell bash tool -- source render";
        assert_eq!(run(&studio, &b, launch).trim(), version);
    }
}

#[test]
fn n9_a_link_is_a_copy_where_the_project_says_so() {
    let (studio, a, b) = pair("off", &["--links=copy"]);
    let plate = random_bytes(1, 3 * MIB);
    a.write("p/work/plate", &plate);
    a.shell(
        "cd p/work; chmod 440 plate; setfattr -n user.a -v b plate; ln -s plate last; : > none",
    );
    sync(&a, &b);
    assert_eq!(b.shell("getfattr -m - p; ls p/work"), "last\nnone\nplate\n");
    // None of its bytes are here.
    studio.go_offline(&b);
    b.shell("cp -al p/work p/v1");
    assert_eq!(errno(fs::hard_link(b.path("p/work/none"), b.path("p/v1/plate"))), libc::EEXIST);
    assert_eq!(errno(fs::hard_link(b.path("p/work/none"), b.path("outside"))), libc::EXDEV);
    let mut open = fs::File::create(b.path("p/draft")).unwrap();
    open.write_all(b"so far").unwrap();
    fs::hard_link(b.path("p/draft"), b.path("p/linked")).unwrap();
    open.write_all(b", and more").unwrap();
    drop(open);
    assert_eq!(fs::metadata(b.path("p/linked")).map(|it| (it.len(), it.nlink())).unwrap(), (6, 1));
    studio.go_online(&b);
    sync(&b, &a);

    let describe = |folder| {
        a.shell(&format!("cd p/{folder}; find . -type f -printf '%p %m %s %T@\n'; getfattr -d *"))
    };
    assert_eq!(describe("v1"), describe("work"));
    assert!(a.read("p/v1/last") == plate);
    assert_eq!([story(&a, "p/linked"), story(&a, "p/draft")], [["so far"], ["so far, and more"]]);
    assert_eq!(errno(fs::hard_link(a.path("p/linked"), a.path("p/bin.lck"))), libc::EXDEV);
    assert!(!a.path("p/bin.lck").exists(), "a lock that nobody holds is left (Y20)");

    studio.administer(&["admin", "project", "p", "--links=refuse"]).unwrap();
    b.sync();
    assert_eq!(errno(fs::hard_link(b.path("p/draft"), b.path("p/again"))), libc::EXDEV);
}

#[test]
fn n8_every_command_tells_twins_apart() {
    let (studio, a, b) = pair("off", &["--case=sensitive"]);
    let source = studio.scratch().join("source");
    a.shell(&format!(
        "mkdir -p {0}/{{d,D}}; cd {0}; for it in d/f d/F D/f D/Ü D/ü; do echo $it > $it; done",
        source.display()
    ));
    a.shell(&format!("cp -r {}/. p", source.display()));
    sync(&a, &b);
    let contents = |at: &str| b.shell(&format!("cd {at}; grep -r . | LC_ALL=C sort"));
    let all = contents(source.to_str().unwrap());
    assert_eq!(contents("p"), all);
    assert_eq!(b.rushes(&["find", "p", "--name", "ü"]).lines().count(), 2);
    let refused = studio.administer(&["admin", "project", "p", "--case=insensitive"]);
    assert!(format!("{:#}", refused.unwrap_err()).contains("while a project is empty"));

    a.rushes(&["snapshot", "p", "--name", "all"]);
    a.shell("mv p/D p/moved; rm -r p/moved p/d/F; echo later > p/d/f");
    sync(&a, &b);
    assert_eq!(contents(".rushes-snapshots/p/all"), all);
    b.rushes(&["restore", "p/d/F"]);
    assert_eq!(contents("p"), "d/F:d/F\nd/f:later\n");
    b.rushes(&["restore", "p", "--snapshot", "all"]);
    assert_eq!(contents("p"), all);

    a.sync();
    for folder in ["p/d", "p/D"] {
        a.rushes(&["reserve", folder, "--for", "1h"]);
    }
    a.rushes(&["release", "p/D"]);
    b.sync();
    assert_eq!(errno(fs::write(b.path("p/d/new"), "x")), libc::EBUSY);
    b.write("p/D/new", "x");
    assert!(studio.administer(&["admin", "break", "p/D"]).is_err());
    studio.administer(&["admin", "break", "p/d"]).unwrap();
    let held = fs::File::open(a.path("p/d/f")).unwrap();
    held.lock().unwrap();
    b.shell("flock -n p/d/F true; ! flock -n p/d/f true");
    drop(held);

    b.sync();
    b.shell("mkdir q; ! mv p/d q/");
    assert_eq!(errno(fs::rename(b.path("p/d"), b.path("q/d"))), libc::EPERM);
    assert_eq!(names_in(b.path("p/d")), ["F", "f"]);
    assert_eq!(b.shell("ls q; rm p/d/F; mv p/d q/; ls p q/d"), "p:\nD\n\nq/d:\nf\n");
    converge(&b, &a);
    assert_eq!(story(&a, "q/d/f")[..2], ["d/f\n", "later\n"]);
    assert_no_conflicts(&[&a, &b]);
}
