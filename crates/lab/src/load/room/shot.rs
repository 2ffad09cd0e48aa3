//! One shot of a room's project: numbered frames, or a clip that holds all of its frames.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::load::Content;
use crate::load::save::close;
use crate::load::source::HEADER_BYTES;
use crate::units::MIB;

/// Frames of a sequence differ in size by up to this part.
const UNEVENNESS: u64 = 8;
/// Of the pictures that real players are given.
pub const PICTURE_WIDTH: u64 = 1024;

pub struct Shot {
    /// Within the project.
    pub folder: String,
    pub layout: Layout,
    pub frames: u64,
    pub mean_frame_bytes: u64,
    pub content: Content,
    /// What each frame begins with, if real programs are to open it. Frames are then of one size.
    pub header: String,
    /// All that is read of each frame, besides its header.
    pub part: Option<Part>,
}

/// One of a frame's parts, as in a multi-part EXR. They are compressed, so each frame's lie elsewhere.
#[derive(Clone, Copy)]
pub struct Part {
    pub index: u64,
    pub count: u64,
}

pub enum Layout {
    Clip { name: String },
    Sequence(Naming),
}

/// A frame's name is its number, padded with zeros, between two texts.
pub struct Naming {
    pub before: String,
    pub first: u64,
    pub digits: usize,
    pub after: String,
}

/// Where a frame's bytes are, and what they must be.
pub struct Span<'a> {
    pub path: PathBuf,
    pub offset: u64,
    pub length_bytes: u64,
    /// Of the whole file.
    content: Content,
    /// Takes the place of the content's first bytes.
    header: &'a [u8],
    is_of_clip: bool,
}

impl Shot {
    pub fn is_clip(&self) -> bool {
        matches!(self.layout, Layout::Clip { .. })
    }

    pub fn frame_bytes(&self, frame: u64) -> u64 {
        let slack = self.mean_frame_bytes / UNEVENNESS;
        if self.is_clip() || !self.header.is_empty() {
            return self.mean_frame_bytes;
        }
        self.mean_frame_bytes - slack / 2 + self.content.part(frame).number() % slack
    }

    pub fn size_bytes(&self) -> u64 {
        (0..self.frames).map(|frame| self.frame_bytes(frame)).sum()
    }

    pub fn span(&self, project: &Path, frame: u64) -> Span<'_> {
        let (name, offset, content) = match &self.layout {
            Layout::Clip { name } => (name.clone(), frame * self.mean_frame_bytes, self.content),
            Layout::Sequence(Naming { before, first, digits, after }) => {
                (format!("{before}{:0digits$}{after}", first + frame), 0, self.content.part(frame))
            }
        };
        let path = project.join(&self.folder).join(name);
        Span {
            path,
            offset,
            length_bytes: self.frame_bytes(frame),
            content,
            header: self.header.as_bytes(),
            is_of_clip: self.is_clip(),
        }
    }

    /// What people read of a frame.
    pub fn wanted(&self, project: &Path, frame: u64) -> Span<'_> {
        let span = self.span(project, frame);
        let Some(Part { index, count }) = self.part else { return span };
        let mean_bytes = span.length_bytes / count;
        let edge = |part: u64| {
            let shift = span.content.part(part).number() % (mean_bytes / UNEVENNESS / 2);
            (part * mean_bytes).saturating_sub(shift)
        };
        Span { offset: edge(index), length_bytes: edge(index + 1) - edge(index), ..span }
    }

    /// A clip's path, or that of a sequence's frames as `printf` takes it.
    pub fn pattern(&self, project: &Path) -> PathBuf {
        project.join(&self.folder).join(match &self.layout {
            Layout::Clip { name } => name.clone(),
            Layout::Sequence(Naming { before, digits, after, .. }) => {
                format!("{before}%0{digits}d{after}")
            }
        })
    }

    pub fn write(&self, project: &Path) -> Result<()> {
        let folder = project.join(&self.folder);
        fs::create_dir_all(&folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        let files = match self.layout {
            Layout::Clip { .. } => {
                vec![Span { length_bytes: self.size_bytes(), ..self.span(project, 0) }]
            }
            Layout::Sequence(_) => (0..self.frames).map(|at| self.span(project, at)).collect(),
        };
        files.iter().try_for_each(|file| {
            file.write().with_context(|| format!("cannot write {}", file.path.display()))
        })
    }
}

impl Span<'_> {
    /// Reads and checks it, a `buffer` at a time, and tells `progress` how much is done after each.
    /// As a decoder would, it first reads the header of a frame's own file.
    pub fn read(
        &self,
        file: &File,
        buffer: &mut [u8],
        mut progress: impl FnMut(u64),
    ) -> Result<()> {
        let (read_bytes, mut done) = (buffer.len() as u64, 0);
        let mut read = |offset, length: u64| {
            file.read_exact_at(&mut buffer[..length as usize], offset)?;
            self.check(offset, &buffer[..length as usize]).map(|()| length)
        };
        if !self.is_of_clip {
            done = read(0, HEADER_BYTES.min(self.length_bytes))?.saturating_sub(self.offset);
            progress(done);
        }
        while done < self.length_bytes {
            let length = (read_bytes - done % read_bytes).min(self.length_bytes - done);
            done += read(self.offset + done, length)?;
            progress(done);
        }
        Ok(())
    }

    /// Its bytes after the header.
    pub fn picture(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.length_bytes as usize - self.header.len()];
        self.content.fill(self.offset + self.header.len() as u64, &mut bytes);
        bytes
    }

    /// Checks bytes that were read from `offset` in the file.
    pub fn check(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let header = self.header.get(offset as usize..).unwrap_or_default();
        let (start, rest) = bytes.split_at(header.len().min(bytes.len()));
        ensure!(header.starts_with(start), "its header is wrong");
        match self.content.first_difference(offset + start.len() as u64, rest) {
            Some(at) => bail!("byte {at} is wrong (or the room's flags differ from the writer's)"),
            None => Ok(()),
        }
    }

    fn write(&self) -> std::io::Result<()> {
        let mut file = File::create(&self.path)?;
        let mut buffer = memmap2::MmapMut::map_anon(MIB as usize)?;
        for offset in (0..self.length_bytes).step_by(buffer.len()) {
            let part = &mut buffer[..(self.length_bytes - offset).min(MIB) as usize];
            self.content.fill(offset, part);
            if offset == 0 {
                part[..self.header.len()].copy_from_slice(self.header);
            }
            file.write_all(part)?;
        }
        close(file)
    }
}
