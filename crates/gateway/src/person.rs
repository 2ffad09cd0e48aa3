//! One person: their login, their Unix account, and their workstation.

use std::fmt;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::unistd::User;
use rushes_workstation::control::reports::Status;
use rushes_workstation::control::{self, Request};
use tokio::process::Command;

use crate::tool;

/// A login must never lead to an account that the machine has for something else, such as `backup`.
const ACCOUNT_PREFIX: &str = "rushes-";
/// `useradd` takes 32 characters.
const MAX_NAME_BYTES: usize = 32 - ACCOUNT_PREFIX.len();
const MAX_STATUS_WAIT: Duration = Duration::from_secs(10);

/// What someone types to log in. SMB ignores its case.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub(crate) struct Name(String);

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = text.trim().to_ascii_lowercase();
        let is_valid = name.len() <= MAX_NAME_BYTES
            && name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
        is_valid.then_some(Self(name)).ok_or(format!(
            "a login is up to {MAX_NAME_BYTES} of a-z, 0-9, '.', '_' and '-', as in ann.lee"
        ))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Name {
    pub fn account(&self) -> String {
        format!("{ACCOUNT_PREFIX}{self}")
    }

    /// Some sources of accounts give an error for one that is missing.
    pub fn user(&self) -> Option<User> {
        User::from_name(&self.account()).ok()?
    }

    pub async fn make_account(&self) -> Result<()> {
        if self.user().is_none() {
            let mut useradd = Command::new("useradd");
            useradd.args(["--system", "--user-group", "--home-dir=/nonexistent"]);
            tool::run(useradd.args(["--shell=/usr/sbin/nologin", &self.account()]), "").await?;
        }
        Ok(())
    }

    pub async fn delete_account(&self) -> Result<()> {
        tool::run(Command::new("userdel").args(["--force", &self.account()]), "").await.map(drop)
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Person {
    pub name: Name,
    /// Their workstation's data folder.
    pub data: PathBuf,
}

impl Person {
    /// While this file exists, the gateway is to stop their mount and put their data aside.
    pub fn leaving_mark(&self) -> PathBuf {
        self.data.join("leaving")
    }

    /// Leads to their mount, wherever the running gateway has put that.
    fn link_to_drive(&self) -> PathBuf {
        self.data.join("drive")
    }

    /// Fails unless their drive is mounted.
    pub async fn status(&self) -> Result<Status> {
        let drive = fs::read_link(self.link_to_drive())?;
        let request = Request { path: drive.into(), command: control::Command::Status };
        let socket = self.data.join(control::SOCKET_NAME);
        tokio::time::timeout(MAX_STATUS_WAIT, control::call(&socket, &request, drop)).await?
    }
}

/// The folder that holds a person's shares. Its mode keeps every other local user out of them.
pub(crate) struct Home(PathBuf);

impl Home {
    pub const DRIVE: &str = "drive";
    pub const NEWS: &str = "news";

    pub fn make(homes: &Path, person: &Person) -> Result<Self> {
        let account = person.name.account();
        let user = person.name.user().with_context(|| format!("{account} has gone"))?;
        let home = Self(homes.join(account));
        fs::create_dir_all(home.news())?;
        chown(&home.0, Some(0), Some(user.gid.as_raw()))?;
        fs::set_permissions(&home.0, Permissions::from_mode(0o710))?;
        fs::set_permissions(home.news(), Permissions::from_mode(0o755))?;
        // While nothing is mounted there, Samba must refuse the share and not save into the bare folder.
        match fs::DirBuilder::new().mode(0o700).create(home.drive()) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made?,
        }
        _ = fs::remove_file(person.link_to_drive());
        std::os::unix::fs::symlink(home.drive(), person.link_to_drive())?;
        Ok(home)
    }

    /// Wherever the running gateway has made it.
    pub fn of(person: &Person) -> std::io::Result<Self> {
        let mut path = fs::read_link(person.link_to_drive())?;
        path.pop();
        Ok(Self(path))
    }

    pub fn drive(&self) -> PathBuf {
        self.0.join(Self::DRIVE)
    }

    pub fn news(&self) -> PathBuf {
        self.0.join(Self::NEWS)
    }

    /// It never descends into the drive, which may still be mounted.
    pub fn remove(self) -> std::io::Result<()> {
        chown(&self.0, None, Some(0))?;
        fs::remove_dir_all(self.news())?;
        fs::remove_dir(self.drive())?;
        fs::remove_dir(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::Name;

    #[test]
    fn a_login_is_folded_and_can_be_no_path_flag_or_samba_syntax() {
        assert_eq!(" Ann.Lee\r".parse::<Name>().unwrap().account(), "rushes-ann.lee");
        for typed in
            ["", "..", "a/b", "-x", "a b", "*", "@staff", "a\nb", "%u", "zoë", &"a".repeat(26)]
        {
            assert!(typed.parse::<Name>().is_err(), "{typed}");
        }
    }
}
