//! What a crowd reads: fresh noise, or real pictures in one version or several.

use anyhow::{Result, ensure};
use rand::{Rng, rngs::StdRng};

use super::Arguments;
use super::case::Case;
use crate::bench::Report;
use crate::load::{Manifest, Sequence, Source};
use crate::pictures::{self, Amount, DEFAULT_BYTES, Pictures, Revision};

pub enum Material {
    Noise { size_bytes: u64, frame_bytes: u64 },
    Pictures { first: Manifest, revised: Vec<(Revision, Manifest)> },
}

impl Material {
    pub fn prepare(pictures: Option<&Pictures>, arguments: &Arguments) -> Result<Material> {
        let mut revisions = arguments.cases.iter().filter_map(|case| case.revision);
        let Some(pictures) = pictures else {
            ensure!(revisions.next().is_none(), "a second version needs --pictures");
            let size_bytes = arguments.size_bytes.unwrap_or(DEFAULT_BYTES);
            return Ok(Material::Noise { size_bytes, frame_bytes: arguments.frame_bytes });
        };
        let amount = match arguments.frames_of_4k {
            Some(frames) => Amount::FramesOf4k(frames.get()),
            None => Amount::Bytes(arguments.size_bytes),
        };
        let revised = revisions
            .map(|revision| Ok((revision, pictures.footage(amount, Some(revision))?)))
            .collect::<Result<_>>()?;
        Ok(Material::Pictures { first: pictures.footage(amount, None)?, revised })
    }

    pub fn default_cases(&self) -> Vec<Case> {
        let names = match self {
            Material::Noise { .. } => "file,frames,frames+staggered,file+bystander",
            Material::Pictures { first, .. } if first.file_count() == 1 => "file",
            Material::Pictures { .. } => "frames",
        };
        names.split(',').map(|name| name.parse().expect("these are cases")).collect()
    }

    /// The most that one round saves.
    pub fn versions(&self) -> u64 {
        1 + u64::from(matches!(self, Material::Pictures { revised, .. } if !revised.is_empty()))
    }

    pub fn size_bytes(&self, revision: Option<Revision>) -> u64 {
        match self {
            Material::Noise { size_bytes, .. } => *size_bytes,
            Material::Pictures { first, revised } => {
                version(first, revised, revision).total_bytes()
            }
        }
    }

    pub fn source(
        &self,
        as_frames: bool,
        revision: Option<Revision>,
        random: &mut StdRng,
    ) -> Box<dyn Source> {
        match self {
            &Material::Noise { size_bytes, frame_bytes } => Box::new(match as_frames {
                true => Sequence::of_frames(random.random(), size_bytes, frame_bytes),
                false => Sequence::movie(random.random(), size_bytes),
            }),
            Material::Pictures { first, revised } => {
                Box::new(version(first, revised, revision).clone())
            }
        }
    }

    pub fn describe(&self, report: &mut Report) {
        if let Material::Pictures { first, .. } = self {
            pictures::describe(report, first);
        }
    }
}

fn version<'a>(
    first: &'a Manifest,
    revised: &'a [(Revision, Manifest)],
    wanted: Option<Revision>,
) -> &'a Manifest {
    revised.iter().find(|(revision, _)| Some(*revision) == wanted).map_or(first, |(_, files)| files)
}
