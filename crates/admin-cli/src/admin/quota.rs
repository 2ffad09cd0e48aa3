//! `rushes admin quota`.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use rushes_ledger::{Action, DrivePath, Keeping};
use rushes_terminal::{print_json, say, typed};
use serde_json::json;

use super::output::Output;
use crate::session::{Session, parse_drive_path};

#[derive(clap::Args)]
pub struct Quota {
    /// A folder at the top of the drive. With no size, its quota is shown
    #[arg(value_parser = parse_drive_path)]
    project: DrivePath,
    /// What its current files may add up to, such as 20TB, or `none`
    #[arg(value_parser = limit)]
    size: Option<Limit>,
    /// Only show how the project would stand
    #[arg(long, requires = "size")]
    dry_run: bool,
}

#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn limit(text: &str) -> Result<Limit, String> {
    let is_size = !text.trim().eq_ignore_ascii_case("none");
    is_size.then(|| typed::size(text)).transpose().map(Limit)
}

impl Quota {
    pub async fn run(self, session: &Session, output: Output) -> Result<()> {
        let (project, path) = (session.project(&self.project).await?, &self.project);
        let report = session.hub.usage(project, session.position).await?;
        let bytes = self.size.map_or(report.quota.map(|it| it.bytes), |it| it.0);
        if self.size.is_some() && !self.dry_run {
            let setting = Action::Keep(Keeping::Quota { project, bytes });
            session.hub.manage(setting).await.context("cannot set it")?;
        }
        let used = report.usage.current_bytes;
        if output.json {
            return print_json(
                &json!({ "project": path.to_string(), "quota_bytes": bytes, "current_bytes": used }),
            );
        }
        let (verb, used) = (if self.dry_run { "would have" } else { "has" }, ByteSize(used));
        match bytes.map(ByteSize) {
            None => say!("{path} {verb} no quota, and holds {used}."),
            Some(quota) if used < quota => {
                say!("{path} {verb} a quota of {quota}, and holds {used}.")
            }
            Some(quota) => say!(
                "{path} {verb} a quota of {quota}, and holds {used}. That refuses new writes until \
                 some files are deleted."
            ),
        }
    }
}
