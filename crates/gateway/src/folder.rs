//! What a gateway keeps, in `gateway/` inside its own workstation's data folder.
//!
//! A person's data folder is renamed from `joining/` to `people/`, and from there to `removed/`.
//! So a crash leaves each of them either whole or absent.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rushes_format::Role;
use rushes_hub_api::Enrolment;

use crate::person::{Name, Person};
use crate::samba::Samba;

pub(crate) struct Folder {
    /// This machine's own.
    pub enrolment: Enrolment,
    pub samba: Samba,
    path: PathBuf,
}

impl Folder {
    pub fn of(data: Option<&Path>) -> Result<Self> {
        let enrolment = Enrolment::load_as(Role::Workstation, data)?;
        let path = std::path::absolute(enrolment.folder.join("gateway"))?;
        for part in ["joining", "people", "removed", "samba"] {
            fs::create_dir_all(path.join(part))
                .with_context(|| format!("cannot write in {}", path.display()))?;
        }
        Ok(Self { enrolment, samba: Samba::new(path.join("samba")), path })
    }

    /// Held for as long as the gateway runs. `None` if another process has it.
    pub fn occupy(&self) -> Result<Option<File>> {
        let file = File::open(&self.path)?;
        Ok(file.try_lock().is_ok().then_some(file))
    }

    /// Held while a command changes the people of a running gateway.
    pub fn lock_people(&self) -> Result<File> {
        let file = File::open(self.path.join("people"))?;
        file.lock()?;
        ensure!(self.occupy()?.is_none(), "the gateway is not running; start `rushes gateway run`");
        Ok(file)
    }

    /// In order of name.
    pub fn people(&self) -> Result<Vec<Person>> {
        let mut people = Vec::new();
        for entry in fs::read_dir(self.path.join("people"))? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().parse().ok();
            people.extend(name.map(|name| Person { name, data: entry.path() }));
        }
        people.sort();
        Ok(people)
    }

    pub fn find(&self, name: &Name) -> Result<Person> {
        let found = self.people()?.into_iter().find(|it| it.name == *name);
        found.with_context(|| format!("nobody here is called {name}; see `rushes gateway list`"))
    }

    /// Holds a data folder for each invitation that has been tried for them.
    pub fn joining(&self, name: &Name) -> PathBuf {
        self.path.join("joining").join(name.to_string())
    }

    pub fn admit(&self, name: &Name, theirs: &Enrolment) -> Result<Person> {
        let people = self.path.join("people");
        fs::rename(&theirs.folder, people.join(name.to_string()))?;
        File::open(people)?.sync_all()?;
        fs::remove_dir_all(self.joining(name))?;
        self.find(name)
    }

    /// Where a person's data folder goes once their mount has stopped.
    pub fn removed(&self, theirs: &Enrolment) -> PathBuf {
        self.path.join("removed").join(format!("{}-{}", theirs.member.name, theirs.member.id.0))
    }
}
