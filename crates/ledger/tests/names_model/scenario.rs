//! The bounds of a search, and the calls that its programs make.

use crate::calls::{Call, Program};
use crate::terms::{Bug, LABELS, Label, Path};

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub workstations: usize,
    /// In each folder.
    pub names: u8,
    /// By all programs together. A resolve is one too.
    pub calls: u8,
    pub programs: &'static [Program],
    pub has_renames: bool,
    pub has_placeholders: bool,
    pub has_folders: bool,
    /// Each call waits until every workstation has heard of the last.
    pub takes_turns: bool,
    pub may_conflict: bool,
    pub bug: Option<Bug>,
}

pub const FILES: Scenario = Scenario {
    workstations: 2,
    names: 2,
    calls: 3,
    programs: &[Program::Editor, Program::Stranger],
    has_renames: true,
    has_placeholders: false,
    has_folders: false,
    takes_turns: false,
    may_conflict: true,
    bug: None,
};

pub const FOLDERS: Scenario = Scenario { names: 1, has_folders: true, ..FILES };

pub const FARM: Scenario =
    Scenario { programs: &[Program::Editor, Program::Renderer], has_placeholders: true, ..FILES };

pub const EVERYTHING: Scenario = Scenario {
    programs: &[Program::Editor, Program::Stranger, Program::Renderer],
    has_folders: true,
    ..FARM
};

/// One program can do what it likes, and never conflicts with itself.
pub const ALONE: Scenario =
    Scenario { workstations: 1, programs: &[Program::Editor], may_conflict: false, ..EVERYTHING };

/// Nor do renders that do not race, at a name that has held nothing else.
pub const RENDERS_IN_TURN: Scenario = Scenario {
    programs: &[Program::Renderer],
    has_renames: false,
    takes_turns: true,
    may_conflict: false,
    ..FARM
};

impl Scenario {
    pub const fn sized(self, workstations: usize, names: u8, calls: u8) -> Self {
        Self { workstations, names, calls, ..self }
    }

    /// Far fewer orders, so that longer stories fit.
    pub const fn in_turn(self) -> Self {
        Self { takes_turns: true, ..self }
    }

    pub fn possible_calls(&self) -> Vec<Call> {
        let labels = 0..if self.has_folders { LABELS as Label } else { 1 };
        let paths =
            labels.clone().flat_map(|label| (0..self.names).map(move |name| Path { label, name }));
        let mut calls = Vec::new();
        for path in paths.clone() {
            calls.extend([Call::Look(path), Call::Unlink(path)]);
            calls.extend(self.has_placeholders.then_some(Call::Touch(path)));
            for &program in self.programs {
                calls.push(Call::Write(program, path));
                if self.has_renames && program != Program::Renderer {
                    let others = paths.clone().filter(|it| *it != path);
                    calls.extend(others.map(|from| Call::Rename(program, from, path)));
                }
            }
        }
        for label in labels.clone().filter(|_| self.has_folders) {
            calls.extend([Call::MakeFolder(label), Call::RemoveFolder(label)]);
            calls.extend(
                labels.clone().filter(|it| *it != label).map(|it| Call::RenameFolder(label, it)),
            );
        }
        calls
    }
}
