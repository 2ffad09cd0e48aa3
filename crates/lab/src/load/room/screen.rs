//! Real players. Each logs a checksum of every picture that it shows, which is checked and timed.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::shot::{Layout, PICTURE_WIDTH, Shot};

#[derive(Clone, Copy, Debug)]
pub enum Screen {
    Ffmpeg,
    /// It fills a cache of its own, flat out.
    Mpv,
}

impl Screen {
    /// Plays a whole shot of pictures, and returns when each was shown.
    pub fn play(self, shot: &Shot, project: &Path, period: Duration) -> Result<Vec<Instant>> {
        let (log, writer) = std::io::pipe()?;
        let mut command = self.command(shot, project, 1.0 / period.as_secs_f64());
        command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer);
        let program = command.get_program().display().to_string();
        let mut player =
            command.spawn().with_context(|| format!("cannot run {program}: install it"))?;
        // It holds the pipe open.
        drop(command);
        let (mut shown, mut last_line) = (Vec::new(), String::new());
        for line in BufReader::new(log).lines() {
            last_line = line?;
            let checksum = last_line.split(' ').find_map(|word| word.strip_prefix("checksum:"));
            shown.extend(checksum.map(|checksum| (Instant::now(), checksum.to_owned())));
        }
        ensure!(player.wait()?.success(), "{program}: {last_line}");
        ensure!(shown.len() as u64 == shot.frames, "{program} showed {} frames", shown.len());
        let checked = (0..).zip(shown).map(|(frame, (time, checksum))| {
            let mut right = adler2::Adler32::from_checksum(0);
            right.write_slice(&shot.span(project, frame).picture());
            let is_right = checksum == format!("{:08X}", right.checksum());
            ensure!(is_right, "{program}'s frame {frame} is wrong");
            Ok(time)
        });
        checked.collect()
    }

    fn command(self, shot: &Shot, project: &Path, rate: f64) -> Command {
        let (width, bytes) = (PICTURE_WIDTH, shot.mean_frame_bytes);
        let height = bytes / (3 * width);
        let (mut command, path) =
            (Command::new(format!("{self:?}").to_ascii_lowercase()), shot.pattern(project));
        let flags = match (self, &shot.layout) {
            (Screen::Ffmpeg, Layout::Sequence(naming)) => {
                format!("-framerate {rate} -start_number {}", naming.first)
            }
            (Screen::Ffmpeg, Layout::Clip { .. }) => {
                format!("-framerate {rate} -f rawvideo -pixel_format rgb24 -s {width}x{height}")
            }
            (Screen::Mpv, Layout::Sequence(_)) => format!("--mf-fps={rate}"),
            (Screen::Mpv, Layout::Clip { .. }) => format!(
                "--demuxer=rawvideo {0}-mp-format=rgb24 {0}-w={width} {0}-h={height} \
                 {0}-size={bytes} {0}-fps={rate}",
                "--demuxer-rawvideo"
            ),
        };
        command.args(flags.split(' '));
        match self {
            Screen::Ffmpeg => {
                command.args(["-nostats", "-re", "-i"]).arg(path);
                command.args(["-vf", "showinfo", "-f", "null", "-"])
            }
            Screen::Mpv => {
                command.args(["--no-config", "--vo=null", "--ao=null", "--vf=lavfi=[showinfo]"]);
                command.arg("--msg-level=all=error,ffmpeg=v").arg(match shot.is_clip() {
                    true => path,
                    false => format!("mf://{}", path.with_file_name("*.ppm").display()).into(),
                })
            }
        };
        command
    }
}
