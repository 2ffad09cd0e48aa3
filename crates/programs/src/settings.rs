//! The lists of names and programs that get special treatment, and the drive's bounds.

use rushes_ledger::Name;
use serde::{Deserialize, Serialize};

/// In patterns `*` stands for any run of bytes, `?` for one, and letter case is ignored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Files that stay on this workstation. `FOLDER/NAME` matches only directly in such a folder.
    pub local_names: Vec<String>,
    /// Those of them that hold nobody's work, and so go when someone else deletes their folder.
    pub cache_names: Vec<String>,
    /// Files whose creation the hub decides.
    pub lock_names: Vec<String>,
    /// Files that show elsewhere only after the saves made before them, in their folder and below.
    pub marker_names: Vec<String>,
    /// Files that are not sent at once, and not at all if they are deleted or renamed first.
    pub temporary_names: Vec<String>,
    /// Programs that save on a person's behalf, so what they read themselves is no base.
    pub shells: Vec<String>,
    /// Programs whose reads do not count as the person's.
    pub previewers: Vec<String>,
    /// Programs that start a person's programs. The children of any other previewer preview too.
    pub launchers: Vec<String>,
    /// Programs whose scripts can be listed as previewers or copiers, as a shell's can.
    pub interpreters: Vec<String>,
    /// Programs that open a file to read in order to replace it, so that read is not their base.
    pub copiers: Vec<String>,
    /// Programs that load a file by mapping it, so the pages that are fetched for them count as read.
    pub mappers: Vec<String>,
    /// Programs whose output at one of `media_names` is not built on what it replaces.
    pub renderers: Vec<String>,
    /// Pictures, movies and sound.
    pub media_names: Vec<String>,
    /// Past this many entries, the folders used longest ago are forgotten.
    pub max_view_entries: usize,
    /// A `close` waits for its commit, so an empty file's save cannot be left to the release.
    #[serde(skip)]
    pub closes_wait: bool,
    /// So does a temporary file's, as the workstation's disk may vanish.
    #[serde(skip)]
    pub is_ephemeral: bool,
}

impl Default for Settings {
    fn default() -> Self {
        let list = |words: &str| words.split_whitespace().map(String::from).collect();
        Self {
            local_names: list(
                ".DS_Store Thumbs.db desktop.ini *-shm .*.swp .*.swo .*.swx \
                 COMMIT_EDITMSG FETCH_HEAD ORIG_HEAD __pycache__/*.pyc",
            ),
            cache_names: list(
                ".DS_Store Thumbs.db desktop.ini *.db-shm *.db3-shm *.sqlite*-shm *.lrcat-shm \
                 FETCH_HEAD ORIG_HEAD __pycache__/*.pyc",
            ),
            lock_names: list("*.lck *.prlock *.lock"),
            marker_names: list("DONE *.done *.mhl ascmhl_chain.xml"),
            temporary_names: list(
                "*~ *@ *.tmp *.tmp.* *.temp *.temp.* *.part *-journal .#* .tmp* .goutputstream-* \
                 .*.?????? sed?????? tmp_obj_* tmp???????? 4913 .smbdelete* *.sb-????????-??????",
            ),
            shells: list("sh bash dash zsh fish ksh csh tcsh ash busybox"),
            previewers: list(
                "*thumbnail* tumblerd tracker-extract* tracker-miner* localsearch* baloo* nautilus \
                 dolphin thunar nemo kioworker kioslave* gvfsd* updatedb* recollindex clamd clamscan",
            ),
            launchers: list("nautilus dolphin thunar nemo caja pcmanfm* konqueror krusader"),
            interpreters: list("python* pypy* perl* ruby* node nodejs gjs* lua* php* tclsh*"),
            copiers: list("rsync"),
            mappers: list("git git-* blender*"),
            renderers: list(
                "blender* ffmpeg oiiotool maketx nuke* natron* kick husk mantra* hython* houdini* \
                 maya* render prman vray* redshift* aerender melt* rvio*",
            ),
            media_names: list(
                "*.exr *.dpx *.cin *.tif *.tiff *.png *.jpg *.jpeg *.jp2 *.j2c *.tga *.bmp *.hdr \
                 *.webp *.sgi *.rgb *.tx *.mov *.mp4 *.m4v *.mxf *.mkv *.avi *.webm *.wav *.aif \
                 *.aiff *.flac *.mp3 *.m4a *.aac *.ogg",
            ),
            max_view_entries: 1_000_000,
            closes_wait: false,
            is_ephemeral: false,
        }
    }
}

impl Settings {
    /// Whether a new file of this name stays here in any folder.
    pub fn is_local(&self, name: &Name) -> bool {
        any_matches(&self.local_names, name.as_bytes())
    }

    /// Whether one stays here because of the name of its `folder`.
    pub fn is_local_in(&self, folder: &Name, name: &Name) -> bool {
        folders_for(&self.local_names, name).any(|it| matches(it, folder.as_bytes()))
    }

    /// Whether a file that has stayed here did so for its name. Its folder may have been renamed since.
    pub fn was_local(&self, name: &Name) -> bool {
        lists(&self.local_names, name)
    }

    /// For a file that has stayed here.
    pub fn is_cache(&self, name: &Name) -> bool {
        self.was_local(name) && lists(&self.cache_names, name)
    }

    pub fn is_lock(&self, name: &Name) -> bool {
        any_matches(&self.lock_names, name.as_bytes())
    }

    pub fn is_marker(&self, name: &Name) -> bool {
        any_matches(&self.marker_names, name.as_bytes())
    }

    pub fn is_media(&self, name: &Name) -> bool {
        any_matches(&self.media_names, name.as_bytes())
    }

    pub fn is_temporary(&self, name: &Name) -> bool {
        any_matches(&self.temporary_names, name.as_bytes())
    }

    pub fn is_render(&self, program: &str, name: &Name) -> bool {
        any_matches(&self.renderers, program.as_bytes()) && self.is_media(name)
    }

    pub fn is_shell(&self, program: &str) -> bool {
        any_matches(&self.shells, program.as_bytes())
    }

    pub(crate) fn runs_scripts(&self, program: &str) -> bool {
        self.is_shell(program) || any_matches(&self.interpreters, program.as_bytes())
    }

    pub(crate) fn is_launcher(&self, program: &str) -> bool {
        any_matches(&self.launchers, program.as_bytes())
    }

    pub fn is_copier(&self, program: &str) -> bool {
        any_matches(&self.copiers, program.as_bytes())
    }

    pub fn is_mapper(&self, program: &str) -> bool {
        any_matches(&self.mappers, program.as_bytes())
    }

    pub fn is_previewer(&self, program: &str) -> bool {
        any_matches(&self.previewers, program.as_bytes())
    }
}

fn any_matches(patterns: &[String], text: &[u8]) -> bool {
    patterns.iter().any(|pattern| matches(pattern.as_bytes(), text))
}

fn lists(patterns: &[String], name: &Name) -> bool {
    any_matches(patterns, name.as_bytes()) || folders_for(patterns, name).next().is_some()
}

/// The folder's part of each `FOLDER/NAME` that `name` matches, perhaps but for a last dot and
/// number. Python writes `m.pyc` as `m.pyc.1402`, and then renames it.
fn folders_for<'a>(patterns: &'a [String], name: &'a Name) -> impl Iterator<Item = &'a [u8]> {
    let name = name.as_bytes();
    let digits = name.iter().rev().take_while(|it| it.is_ascii_digit()).count();
    let unnumbered = name[..name.len() - digits].strip_suffix(b".").filter(|_| digits > 0);
    patterns.iter().filter_map(move |pattern| {
        let (folder, file) = pattern.split_once('/')?;
        let mut names = [name].into_iter().chain(unnumbered);
        names.any(|it| matches(file.as_bytes(), it)).then_some(folder.as_bytes())
    })
}

/// Matches the pieces between stars from left to right, each as early as it can.
fn matches(pattern: &[u8], text: &[u8]) -> bool {
    let mut pieces = pattern.split(|&byte| byte == b'*');
    let first = pieces.next().unwrap_or_default();
    let Some(last) = pieces.next_back() else { return fits(first, text) };
    let Some(end) = text.len().checked_sub(last.len()).filter(|&end| end >= first.len()) else {
        return false;
    };
    let mut middle = &text[first.len()..end];
    fits(first, &text[..first.len()])
        && fits(last, &text[end..])
        && pieces.filter(|piece| !piece.is_empty()).all(|piece| {
            let found = middle.windows(piece.len()).position(|at| fits(piece, at));
            found.inspect(|at| middle = &middle[at + piece.len()..]).is_some()
        })
}

fn fits(piece: &[u8], text: &[u8]) -> bool {
    piece.len() == text.len()
        && piece.iter().zip(text).all(|(a, b)| *a == b'?' || a.eq_ignore_ascii_case(b))
}

#[cfg(test)]
mod tests {
    use super::matches;

    #[test]
    fn stars_match_any_run_and_case_is_ignored() {
        for (pattern, text, expected) in [
            ("Thumbs.db", "thumbs.DB", true),
            ("*.lock", "index.lock", true),
            ("*.lock", "index.locks", false),
            ("*.temp.*", "o.x7.temp.exr", true),
            ("*.temp.*", "o.temp", false),
            (".*.??????", ".shot.exr.Xy12zQ", true),
            ("a*a", "a", false),
            ("*", "", true),
        ] {
            assert_eq!(matches(pattern.as_bytes(), text.as_bytes()), expected, "{pattern} {text}");
        }
    }
}
