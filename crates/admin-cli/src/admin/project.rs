//! `rushes admin project`.

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rushes_hub_api::HubError;
use rushes_ledger::{Action, Answer, Case, DrivePath, FileId, Links, ProjectChange, Query};
use rushes_terminal::{print_json, say};
use serde_json::json;

use super::output::Output;
use crate::session::{Session, parse_drive_path, unless_gone};

#[derive(clap::Args)]
pub struct Project {
    /// A folder at the top of the drive. With a setting, it is made if it does not exist
    #[arg(value_parser = parse_drive_path)]
    project: DrivePath,
    /// Whether `a` and `A` are two names, as conda needs. Only while the project is empty
    #[arg(long, value_parser = either(("sensitive", Case::Sensitive), ("insensitive", Case::Insensitive)))]
    case: Option<Case>,
    /// Whether a hard link makes a copy that shares the file's blocks, or is refused
    #[arg(long, value_parser = either(("copy", Links::Copy), ("refuse", Links::Refuse)))]
    links: Option<Links>,
}

fn either<T: Copy + Send + Sync + 'static>(
    one: (&'static str, T),
    other: (&'static str, T),
) -> impl TypedValueParser<Value = T> {
    let words = PossibleValuesParser::new([one.0, other.0]);
    words.map(move |word| if word == one.0 { one.1 } else { other.1 })
}

impl Project {
    pub async fn run(self, session: &Session, output: Output) -> Result<()> {
        let Self { project: path, case, links } = self;
        let [name] = &path.0[..] else {
            bail!("{path} is not a project; name a folder at the top of the drive")
        };
        let find = async |position| match unless_gone(
            session.hub.query(Query::Lookup(path.clone()), position).await,
        )? {
            Some(answered) => match answered.value {
                Answer::File(found) => Ok(found.deleted.is_none().then_some(found.entry)),
                _ => Err(HubError::wrong_reply()),
            },
            None => Ok(None),
        };
        let mut project = find(session.position).await?;
        let is_new = project.is_none();
        if case.is_some() || links.is_some() {
            let new_id = FileId(rand::random());
            let change = ProjectChange { name: name.clone(), new_id, case, links };
            let set = session.hub.manage(Action::SetProject(change)).await;
            project = find(set.with_context(|| format!("cannot set {path}"))?).await?;
        }
        let project = project.with_context(|| format!("there is no project {path}"))?;
        ensure!(project.is_folder(), "{path} is a file, and no project");
        let (case, links) = (project.id.case(), Links::of(&project.attributes));
        if output.json {
            return print_json(
                &json!({ "project": path.to_string(), "case": case, "links": links }),
            );
        }
        if is_new {
            say!("Made {path}.")?;
        }
        let case = match case {
            Case::Sensitive => "is case-sensitive",
            Case::Insensitive => "is not case-sensitive",
        };
        match links {
            Links::Copy => say!("{path} {case}, and a hard link in it makes a copy."),
            Links::Refuse => say!("{path} {case}, and refuses hard links."),
        }
    }
}
