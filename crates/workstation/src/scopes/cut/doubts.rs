//! What keeps a cut from being ready: media that is missing, and guesses that nobody has accepted.

use std::collections::BTreeSet;
use std::fmt;

use rushes_ledger::DrivePath;

const MAX_SHOWN: usize = 10;

/// The numbers are part of a stored digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Guess {
    Namesake = 0,
    Still = 1,
    Card = 2,
    Short = 3,
    Reference = 4,
}

/// The file at `taken` was fetched for the timeline's `address`, and may not be all that plays.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Doubt {
    pub taken: DrivePath,
    pub address: String,
    pub guess: Guess,
}

impl Doubt {
    /// Accepting it says nothing of another file, address or guess.
    pub fn digest(&self) -> u64 {
        let parts = [&[self.guess as u8], &self.taken.to_bytes()[..], self.address.as_bytes()];
        let hash = blake3::hash(&parts.join(&0));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { taken, address, guess } = self;
        match guess {
            Guess::Namesake => {
                write!(f, "{taken} (taken for {address}, which may be another file)")
            }
            Guess::Still => write!(f, "{taken} (a still, or frames that stop short of their clip)"),
            Guess::Card => write!(f, "{taken} (its clip may go on to another card)"),
            Guess::Short => write!(f, "{taken} (its clip's times are not all in it)"),
            Guess::Reference => write!(f, "{taken} (its media is in other files)"),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::scopes) struct Shortfall {
    pub(super) missing: Vec<String>,
    pub(super) doubts: BTreeSet<Doubt>,
}

impl Shortfall {
    pub fn is_empty(&self) -> bool {
        self.missing.is_empty() && self.doubts.is_empty()
    }

    /// Whether a user who sees more projects might find more.
    pub fn lacks_media(&self) -> bool {
        !self.missing.is_empty() || self.has_namesakes()
    }

    fn has_namesakes(&self) -> bool {
        self.doubts.iter().any(|it| it.guess == Guess::Namesake)
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.missing.is_empty() {
            write!(
                f,
                "some of its media cannot be found on the drive, and will follow once it is copied \
                 there or relinked: {}; ",
                listed(self.missing.iter())
            )?;
        }
        if !self.doubts.is_empty() {
            write!(
                f,
                "some of its media was taken on a guess: {}; check each, and give --accept with the \
                 file or a folder above it; ",
                listed(self.doubts.iter())
            )?;
        }
        if self.has_namesakes() {
            f.write_str("--map FROM=FOLDER says which folder another machine's share is; ")?;
        }
        f.write_str("the rest is ready")
    }
}

fn listed(all: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let others = (all.len() > MAX_SHOWN).then(|| format!("and {} more", all.len() - MAX_SHOWN));
    Vec::from_iter(all.take(MAX_SHOWN).map(|it| it.to_string()).chain(others)).join(", ")
}
