//! Real programs as readers. Each decodes a sequence and writes it out again, to be checked.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::shot::{Layout, Naming, Shot};

#[derive(Clone, Copy, Debug)]
pub enum Tool {
    Ffmpeg,
    Oiiotool,
}

impl Tool {
    /// Converts a whole shot of PPM pictures to PPM, which must give the same bytes.
    pub fn convert(self, shot: &Shot, project: &Path) -> Result<()> {
        let Layout::Sequence(Naming { before, first, digits, after }) = &shot.layout else {
            unreachable!("tools are given sequences")
        };
        let output = tempfile::tempdir()?;
        fs::create_dir_all(output.path().join(&shot.folder))?;
        let [from, to] = [project, output.path()]
            .map(|root| root.join(&shot.folder).join(format!("{before}%0{digits}d{after}")));
        let program = format!("{self:?}").to_ascii_lowercase();
        let mut command = Command::new(&program);
        match self {
            Tool::Ffmpeg => {
                let numbering = ["-start_number".to_owned(), first.to_string()];
                command.args(["-v", "error"]).args(&numbering).arg("-i").arg(from).args(&numbering)
            }
            Tool::Oiiotool => {
                let frames = format!("{first}-{}", first + shot.frames - 1);
                command.args(["--frames", &frames]).arg(from).arg("-o")
            }
        };
        let ran = command.arg(to).stdin(Stdio::null()).output();
        let ran =
            ran.with_context(|| format!("cannot run {program}: install it, or do without"))?;
        ensure!(ran.status.success(), "{program}: {}", String::from_utf8_lossy(&ran.stderr));
        (0..shot.frames).map(|frame| shot.span(output.path(), frame)).try_for_each(|span| {
            let bytes = fs::read(&span.path)?;
            ensure!(
                bytes.len() as u64 == span.length_bytes,
                "{program} gave {} bytes",
                bytes.len()
            );
            span.check(0, &bytes).with_context(|| format!("{program} gave {}", span.path.display()))
        })
    }
}
