//! Real programs that read flat out. Each writes a sequence out again, to be checked.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::person::Visit;
use super::shot::{Layout, Naming, Shot};

const DPX_HEADER_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug)]
pub enum Tool {
    /// It converts PPM to PPM, which must give the same bytes.
    Ffmpeg,
    /// Likewise. It opens each frame four times.
    Oiiotool,
    /// It keeps the pixels as they are, and so is fast enough to outrun a link.
    OiiotoolToDpx,
    /// Given each frame's name.
    Cp,
    /// `cp -r`, which ignores the order of frames.
    CpFolder,
    /// So many `cp` at once, each given a few frames.
    Xargs(u32),
    Rsync,
    Rclone,
}

impl Tool {
    /// Takes a whole sequence, in the order of `visits` if it can be given one. Returns when it ended.
    pub fn run(self, shot: &Shot, project: &Path, visits: &[Visit]) -> Result<Instant> {
        let output = tempfile::tempdir()?;
        fs::create_dir_all(output.path().join(&shot.folder))?;
        let mut command = self.command(shot, [project, output.path()], visits)?;
        let (ran, ended) = (command.stdin(Stdio::null()).output(), Instant::now());
        let program = command.get_program().display();
        let ran = ran.with_context(|| format!("cannot run {program}: install it"))?;
        ensure!(ran.status.success(), "{program}: {}", String::from_utf8_lossy(&ran.stderr));
        for span in (0..shot.frames).map(|frame| shot.span(output.path(), frame)) {
            let mut bytes = fs::read(&span.path)?;
            if matches!(self, Tool::OiiotoolToDpx) {
                bytes.splice(..DPX_HEADER_BYTES.min(bytes.len()), shot.header.bytes());
            }
            let count = bytes.len() as u64;
            ensure!(count == span.length_bytes, "{program} gave {count} bytes");
            span.check(0, &bytes)
                .with_context(|| format!("{program} gave {}", span.path.display()))?;
        }
        Ok(ended)
    }

    fn command(self, shot: &Shot, roots: [&Path; 2], visits: &[Visit]) -> Result<Command> {
        let Layout::Sequence(Naming { first, .. }) = &shot.layout else {
            unreachable!("tools are given sequences")
        };
        let [from, to] = roots.map(|root| shot.pattern(root));
        let [from_folder, to_folder] = roots.map(|root| root.join(&shot.folder).join("."));
        let frames = visits.iter().map(|visit| shot.span(roots[0], visit.frame).path);
        let mut command = Command::new(match self {
            Tool::Ffmpeg => "ffmpeg",
            Tool::Oiiotool | Tool::OiiotoolToDpx => "oiiotool",
            Tool::Cp | Tool::CpFolder => "cp",
            Tool::Xargs(_) => "xargs",
            Tool::Rsync => "rsync",
            Tool::Rclone => "rclone",
        });
        match self {
            Tool::Ffmpeg => {
                let numbering = ["-start_number".to_owned(), first.to_string()];
                command.args(["-v", "error"]).args(&numbering).arg("-i").arg(from);
                command.args(&numbering).arg(to)
            }
            Tool::Oiiotool | Tool::OiiotoolToDpx => {
                let frames = format!("{first}-{}", first + shot.frames - 1);
                let (before, output) = match self {
                    Tool::Oiiotool => (None, "-o"),
                    _ => (Some("--native"), "-o:fileformatname=dpx"),
                };
                command.args(before).args(["--frames", &frames]).arg(from).arg(output).arg(to)
            }
            Tool::Cp => command.args(frames).arg(to_folder),
            Tool::CpFolder | Tool::Rsync => command.arg("-r").args([from_folder, to_folder]),
            Tool::Xargs(at_once) => {
                let list = roots[1].join("list");
                let names = frames.map(|path| path.into_os_string().into_encoded_bytes());
                fs::write(&list, Vec::from_iter(names).join(&0))?;
                command.args(["-0", "-n4", &format!("-P{at_once}"), "-a"]).arg(list);
                command.args(["cp", "-t"]).arg(to_folder)
            }
            Tool::Rclone => command.args(["copy", "--config="]).args([from_folder, to_folder]),
        };
        Ok(command)
    }
}
