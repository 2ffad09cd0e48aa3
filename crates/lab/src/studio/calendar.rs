//! Lets days pass for a lab's hub, whose clock alone decides what expires (needs libfaketime).

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::Spec;

pub struct Calendar {
    folder: TempDir,
    days: Mutex<u32>,
}

impl Calendar {
    pub fn library() -> Result<std::path::PathBuf> {
        let folders = fs::read_dir("/usr/lib")?.flatten();
        let mut libraries = folders.map(|it| it.path().join("faketime/libfaketimeMT.so.1"));
        libraries.find(|it| it.exists()).context("libfaketime is not installed")
    }

    /// Has the hubs of `spec` go by a new calendar, for as long as that lasts.
    pub fn for_hubs_of(spec: &mut Spec) -> Result<Self> {
        let calendar = Self { folder: tempfile::tempdir()?, days: Mutex::new(0) };
        let here = calendar.folder.path();
        let binary = spec.binary.replace(here.join("rushes"));
        std::os::unix::fs::symlink(Self::library()?, here.join("faketime.so"))?;
        let binary = binary.map_or_else(std::env::current_exe, fs::canonicalize)?;
        std::os::unix::fs::symlink(binary, here.join("real"))?;
        let script = r#"#!/bin/bash
            here=$(dirname "$(readlink -f "$0")")
            if [[ "$1 $2" == "hub run" ]]; then
              export LD_PRELOAD=$here/faketime.so FAKETIME_TIMESTAMP_FILE=$here/offset
              export FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1
            elif [[ $1 == invite ]]; then
              set -- "$@" --for=3650d
            fi
            exec "$(readlink "$here/real")" "$@""#;
        fs::write(here.join("rushes"), script)?;
        fs::set_permissions(here.join("rushes"), fs::Permissions::from_mode(0o755))?;
        calendar.pass(0).map(|()| calendar)
    }

    pub fn days(&self) -> u32 {
        *self.days.lock()
    }

    pub fn pass(&self, days: u32) -> Result<()> {
        let mut passed = self.days.lock();
        *passed += days;
        let [draft, offset] = ["draft", "offset"].map(|name| self.folder.path().join(name));
        fs::write(&draft, format!("+{passed}d"))?;
        Ok(fs::rename(draft, offset)?)
    }
}
