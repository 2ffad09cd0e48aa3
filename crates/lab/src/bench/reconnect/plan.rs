//! Who saves what while the hub is down. Workstations work in teams, each in its own folder.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::StdRng};

use crate::load::SaveStyle;

const TEAM_SIZE: usize = 10;
/// Files that a whole team reaches for.
const FILES_IN_COMMON: usize = 8;

/// What stands between a file's offline saves and a new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setting {
    /// Nothing: it is one workstation's own.
    Own,
    /// It does not exist yet, and a teammate may create it too.
    New,
    /// Someone saves it again after its owner has read it.
    Stale,
    /// Teammates save it from one base.
    Contested,
    /// This workstation has reserved its folder, and still has it when the hub returns.
    Reserved { holder: usize },
    /// Its owner's reservation runs out while the hub is down.
    Lapsed,
}

pub struct File {
    /// Relative to the project.
    pub path: String,
    pub setting: Setting,
    /// In the order in which each workstation makes its own.
    pub saves: Vec<Save>,
}

#[derive(Clone, Debug)]
pub struct Save {
    pub workstation: usize,
    pub style: SaveStyle,
    /// Unique, so that a version in history can be traced to its save.
    pub content: String,
}

pub struct Team {
    pub holder: usize,
    pub reserved_folder: String,
    pub lapser: usize,
    pub lapsed_folder: String,
}

pub struct Plan {
    pub files: Vec<File>,
    pub teams: Vec<Team>,
}

impl Plan {
    pub fn new(workstations: usize, saves_each: usize, random: &mut StdRng) -> Plan {
        let mut members: Vec<usize> = (0..workstations).collect();
        members.shuffle(random);
        let mut plan = Plan { files: Vec::new(), teams: Vec::new() };
        for (number, members) in members.chunks(TEAM_SIZE).enumerate() {
            let team = Team {
                holder: members[0],
                reserved_folder: format!("team-{number}/reserved"),
                lapser: members[members.len() - 1],
                lapsed_folder: format!("team-{number}/lapsed"),
            };
            let first = plan.files.len();
            for (&workstation, turn) in
                members.iter().flat_map(|it| (0..saves_each).map(move |n| (it, n)))
            {
                let (setting, path) = choose(&team, number, workstation, saves_each, random);
                let known = plan.files[first..].iter().position(|file| file.path == path);
                let index = known.map_or(plan.files.len(), |offset| first + offset);
                if known.is_none() {
                    plan.files.push(File { path, setting, saves: Vec::new() });
                }
                let padding = "x".repeat(1 << random.random_range(4..15));
                let content =
                    format!("{workstation}.{turn} {:x} {padding}", random.random::<u64>());
                let style = *SaveStyle::ALL.choose(random).expect("there are styles");
                plan.files[index].saves.push(Save { workstation, style, content });
            }
            plan.teams.push(team);
        }
        plan
    }

    pub fn saves(&self) -> usize {
        self.files.iter().map(|file| file.saves.len()).sum()
    }

    pub fn saves_by(&self, workstation: usize) -> impl Iterator<Item = (&File, &Save)> {
        let all =
            self.files.iter().flat_map(|file| file.saves.iter().map(move |save| (file, save)));
        all.filter(move |(_, save)| save.workstation == workstation)
    }
}

/// Names repeat, so some files are saved several times in a row.
fn choose(
    team: &Team,
    number: usize,
    workstation: usize,
    saves_each: usize,
    random: &mut StdRng,
) -> (Setting, String) {
    let (own, common) =
        (random.random_range(0..saves_each), random.random_range(0..FILES_IN_COMMON));
    let (desk, shared) =
        (format!("team-{number}/desk-{workstation}"), format!("team-{number}/shared"));
    let reserved = (
        Setting::Reserved { holder: team.holder },
        format!("{}/{common}.nk", team.reserved_folder),
    );
    match random.random_range(0..100) {
        0..33 => (Setting::Stale, format!("{desk}/stale-{own}.nk")),
        33..41 => (Setting::Contested, format!("{shared}/{common}.nk")),
        41..44 => (Setting::New, format!("{shared}/new-{common}.nk")),
        44..48 => reserved,
        48..64 if workstation == team.holder => reserved,
        48..64 if workstation == team.lapser => {
            (Setting::Lapsed, format!("{}/{own}.nk", team.lapsed_folder))
        }
        48..76 => (Setting::New, format!("{desk}/new-{own}.nk")),
        _ => (Setting::Own, format!("{desk}/own-{own}.nk")),
    }
}
