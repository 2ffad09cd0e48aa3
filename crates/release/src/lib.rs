//! Which release this program is, which others are installed, and which of them a data folder names.
//!
//! A change to a protocol, a stored format or the ledger's rules makes a new *release*. Any other
//! change makes a new *build*, which machines may take singly and in either direction.
//!
//! Every release finds the others by what is here, so none of it may change.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The number is read from these bytes, so that a test can make a second release of a copy.
static MARK: [u8; 24] = *b"This is Rushes release 2";
const BUILD: u32 = 0;

/// It has a folder for each release, with the program in it.
const INSTALLED: &str = "/usr/lib/rushes";
/// Names another such folder.
pub const INSTALLED_VARIABLE: &str = "RUSHES_RELEASES";
/// In a data folder.
const NAMING_FILE: &str = "release";

pub fn number() -> u32 {
    let text = str::from_utf8(std::hint::black_box(&MARK)).ok();
    text.and_then(|it| it.rsplit(' ').next()?.parse().ok()).expect("the mark ends with a number")
}

/// The release and the build, as in `1.0`.
pub fn version() -> String {
    format!("{}.{BUILD}", number())
}

fn root() -> PathBuf {
    std::env::var_os(INSTALLED_VARIABLE).unwrap_or(INSTALLED.into()).into()
}

/// `None` if it is not installed there, even if it is this program's own.
pub fn program_of(release: u32) -> Option<PathBuf> {
    Some(root().join(release.to_string()).join("rushes")).filter(|it| it.is_file())
}

/// In order, with this program's own.
pub fn installed() -> Vec<u32> {
    let names = fs::read_dir(root()).into_iter().flatten().flatten().map(|it| it.file_name());
    let others = names.filter_map(|it| it.to_str()?.parse().ok());
    let mut all = Vec::from_iter(others.filter(|it| program_of(*it).is_some()).chain([number()]));
    all.sort_unstable();
    all.dedup();
    all
}

/// `None` for a folder that no numbered release has run yet.
pub fn named_by(data: &Path) -> io::Result<Option<u32>> {
    let path = data.join(NAMING_FILE);
    match fs::read_to_string(&path) {
        Ok(text) => text.trim().parse().map(Some).map_err(|_| {
            io::Error::other(format!(
                "{} must hold a release's number, and nothing else",
                path.display()
            ))
        }),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// A crash leaves the old number or the new.
pub fn name(data: &Path, release: u32) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(data)?;
    writeln!(file, "{release}")?;
    file.as_file().sync_all()?;
    file.persist(data.join(NAMING_FILE))?;
    File::open(data)?.sync_all()
}

/// The program that should run this folder in place of this one, if that is installed.
pub fn other_program_for(data: &Path) -> Option<PathBuf> {
    program_of(named_by(data).ok().flatten().filter(|it| *it != number())?)
}

/// Has that program carry out this process's command line instead. It returns only if that fails.
pub fn exec(program: &Path) -> io::Error {
    let mut arguments = std::env::args_os();
    let name: OsString = arguments.next().unwrap_or_default();
    let error = Command::new(program).arg0(name).args(arguments).exec();
    io::Error::new(error.kind(), format!("cannot run {}: {error}", program.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_names_one_release_as_people_type_it_or_says_what_is_wrong() {
        let data = tempfile::tempdir().unwrap();
        assert_eq!(named_by(data.path()).unwrap(), None);
        name(data.path(), 12).unwrap();
        assert_eq!(named_by(data.path()).unwrap(), Some(12));
        fs::write(data.path().join(NAMING_FILE), " 3\r\n").unwrap();
        assert_eq!(named_by(data.path()).unwrap(), Some(3));
        fs::write(data.path().join(NAMING_FILE), "newest").unwrap();
        assert!(named_by(data.path()).unwrap_err().to_string().contains("release's number"));
    }
}
