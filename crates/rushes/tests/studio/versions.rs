//! A file's next version shares blocks with the last, so little of it moves or is stored.

use std::fs::{self, File};
use std::io::Write;

use crate::support::*;

const PRORES: &str = "-c:v prores -profile:v 3 -pix_fmt yuv422p10le";
const DNXHR: &str = "-c:v dnxhd -profile:v dnxhr_sq -pix_fmt yuv422p";

/// Two offices, with the kernel counting what crosses their uplinks.
struct Offices {
    studio: Studio,
    author: Workstation,
    reader: Workstation,
}

impl Offices {
    fn up() -> Self {
        let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
        spec.links.namespaces = true;
        let studio = Studio::up(&spec);
        let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
        author.shell("mkdir p");
        Self { studio, author, reader }
    }

    /// Runs `script`, which saves `name`, and reads that in the other office. Returns the greater
    /// of the bytes that went up and came down.
    fn moved_by(&self, script: &str, name: &str) -> u64 {
        let moved = || {
            let traffic = |office| self.studio.traffic(office).unwrap();
            (traffic("soho").tx_bytes, traffic("leith").rx_bytes)
        };
        let before = moved();
        self.author.shell(script);
        let saved = self.author.read(name);
        sync(&self.author, &self.reader);
        assert!(self.reader.read(name) == saved, "{name} differs");
        let after = moved();
        (after.0 - before.0).max(after.1 - before.1)
    }

    /// The share of the movie that moves when ffmpeg writes it into the drive.
    fn share_moved(&self, options: &str, name: &str) -> f64 {
        let ffmpeg = format!("ffmpeg -nostdin -v error {options} -bitexact");
        let (name, local) = (format!("p/{name}"), self.studio.scratch().join(name));
        let moved = self.moved_by(&format!("{ffmpeg} {name}"), &name);
        self.author.shell(&format!("{ffmpeg} {}", local.display()));
        let expected = fs::read(local).unwrap();
        assert!(self.reader.read(&name) == expected, "{name} is not as on a local disk");
        moved as f64 / expected.len() as f64
    }
}

fn revised_reels_move_little(codec: &str, first: &str, rewrapped: &str) {
    let offices = Offices::up();
    let render = |filter: &str| {
        let picture = format!("testsrc2=s=1920x1080:r=25:d=2.4,noise=alls=12:allf=t,{filter}");
        let sound = "anoisesrc=r=48000:d=2.4:seed=1";
        format!("-f lavfi -i \"{picture}\" -f lavfi -i {sound} {codec} -c:a pcm_s24le")
    };
    assert!(offices.share_moved(&render("null"), first) > 0.8);

    let shot = render("hue=s=0:enable='between(n,20,25)'");
    let share = offices.share_moved(&shot, &format!("shot-{first}"));
    assert!((0.05..0.15).contains(&share), "with a tenth changed, {share} moved");

    let copy = format!("-i {} -c copy", offices.studio.scratch().join(first).display());
    for (options, name) in [
        (format!("-ss 0.2 {copy}"), format!("trimmed-{first}")),
        (format!("{copy} -metadata title=Final -movflags +faststart"), "faststart.mov".into()),
        (format!("{copy} -r 25"), rewrapped.into()),
    ] {
        let share = offices.share_moved(&options, &name);
        assert!(share < 0.05, "{share} of {name} moved");
    }
}

#[test]
fn a_revised_prores_reel_moves_only_what_changed() {
    revised_reels_move_little(PRORES, "reel.mov", "reel.mxf");
}

#[test]
fn a_revised_dnxhr_reel_moves_only_what_changed() {
    revised_reels_move_little(DNXHR, "reel.mxf", "reel.mov");
}

#[test]
fn a_frame_with_a_longer_header_moves_only_its_root() {
    let offices = Offices::up();
    for compression in ["none", "zip"] {
        let (first, second) = (format!("p/{compression}-a.exr"), format!("p/{compression}-b.exr"));
        let pattern = "--pattern noise:type=uniform 1280x720 3 -d half";
        let render = format!("oiiotool {pattern} --compression {compression} -o {first}");
        assert!(offices.moved_by(&render, &first) > MIB);
        let moved = offices
            .moved_by(&format!("oiiotool {first} --attrib note Approved -o {second}"), &second);
        assert!(moved < 128 * KIB, "{moved} bytes of {second} moved");
    }
}

#[test]
fn lines_appended_to_a_log_store_little() {
    let Offices { studio, author, reader } = Offices::up();
    let mut log = random_bytes(1, 1_500_000);
    author.write("p/render.log", &log);
    author.sync();
    let before = studio.traffic("soho").unwrap();
    for number in 0..300 {
        let line = random_bytes(number, 80);
        let file = File::options().append(true).open(author.path("p/render.log"));
        file.unwrap().write_all(&line).unwrap();
        log.extend(line);
    }
    sync(&author, &reader);
    let sent = (studio.traffic("soho").unwrap() - before).tx_bytes;
    assert!(sent < 5_000_000, "{sent} bytes were sent");
    assert!(reader.read("p/render.log") == log);
}
