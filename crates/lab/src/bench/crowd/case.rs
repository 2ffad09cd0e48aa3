//! The circumstances of one crowd, as typed after `--case`.

use clap::ValueEnum;

use super::outage::Outage;
use crate::pictures::Revision;

#[derive(Clone, Debug, Default)]
pub struct Case {
    pub name: String,
    pub frames: bool,
    pub staggered: bool,
    pub bystander: bool,
    pub churn: bool,
    pub warm: bool,
    pub failover: bool,
    pub download: bool,
    pub hiccups: bool,
    pub outage: Option<Outage>,
    /// The room reads a second version, with the first in the office.
    pub revision: Option<Revision>,
}

impl std::str::FromStr for Case {
    type Err = String;

    fn from_str(text: &str) -> Result<Case, String> {
        let mut case = Case { name: text.trim().to_ascii_lowercase(), ..Case::default() };
        for word in case.name.clone().split('+') {
            match word {
                "file" => case.frames = false,
                "frames" => case.frames = true,
                "staggered" => case.staggered = true,
                "bystander" => case.bystander = true,
                "churn" => case.churn = true,
                "warm" => case.warm = true,
                "failover" => case.failover = true,
                "hiccups" => case.hiccups = true,
                "download" => case.download = true,
                _ if let Ok(revision) = Revision::from_str(word, false) => {
                    if case.revision.replace(revision).is_some() {
                        return Err("a case can have one second version at most".into());
                    }
                }
                _ => {
                    let unknown = |_| format!("{word:?} is no part of a case; --help lists them");
                    if case
                        .outage
                        .replace(Outage::from_str(word, false).map_err(unknown)?)
                        .is_some()
                    {
                        return Err("a case can have one outage at most".into());
                    }
                }
            }
        }
        Ok(case)
    }
}
