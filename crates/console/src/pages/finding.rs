//! Finding a file by its name, on the drive or in the trash.

use std::cmp::Reverse;

use axum::extract::{Path, Query as Parameters};
use maud::{Markup, html};
use rushes_ledger::{
    Access, Cursor, DrivePath, FileId, Located, Name, NamePattern, Position, Query, Refusal,
};
use serde::{Deserialize, Serialize};

use super::files::{Projects, locate, parse_id};
use crate::actions::restoring;
use crate::error::PageResult;
use crate::paging::Paging;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{
    MAX_RECORDS_READ, author, bytes, count, file_link, file_url, moment, number, row,
    size_of_content, table,
};

const MAX_MATCHES: usize = 5000;

#[derive(Default, Serialize, Deserialize)]
pub struct Sought {
    #[serde(default)]
    name: String,
}

impl Sought {
    /// With no `*` or `?`, it is any part of a name. Of a path, only the last name counts.
    fn pattern(&self) -> PageResult<Name> {
        let typed = self.name.trim().rsplit('/').find(|it| !it.is_empty()).unwrap_or_default();
        let pattern = match typed.contains(['*', '?']) {
            true => typed.to_owned(),
            false => format!("*{}*", typed.replace('\\', r"\\").replace('[', r"\[")),
        };
        let advice = "type a file's name, or a part of it, without its folders";
        // The longest names leave no room for wildcards.
        let pattern = Name::new(pattern).or_else(|_| Name::new(typed));
        Ok(pattern.map_err(|_| Refusal::Invalid(advice.into()))?)
    }

    fn as_parameters(&self) -> String {
        serde_urlencoded::to_string(self).expect("it is one string") + "&"
    }

    pub fn form(&self, folder: FileId, is_in_trash: bool) -> Markup {
        let [find, trash] = ["find", "trash"].map(|page| format!("{}/{page}", file_url(folder)));
        html! {
            form.row.search role="search" action=(if is_in_trash { &trash } else { &find }) {
                input type="search" name="name" value=(self.name) aria-label="Name"
                    placeholder="Part of a name, or sh010*.exr";
                button { "Find" }
                @if !is_in_trash { button.quiet formaction=(trash) { "Look in the trash" } }
            }
        }
    }
}

pub async fn find(
    visitor: Visitor,
    Path(id): Path<String>,
    Parameters(paging): Parameters<Paging>,
    Parameters(sought): Parameters<Sought>,
) -> PageResult {
    let folder = parse_id(&id)?;
    let scope = scope(&visitor, folder).await?;
    let mut matches =
        visitor.hub.find((folder, &sought.pattern()?), Position::default(), MAX_MATCHES).await?;
    let amount = match matches.len() {
        found @ ..=MAX_MATCHES => format!("{} found.", count(found as u64, "name")),
        _ => {
            format!("These are only {} of the names. Type more of it.", number(MAX_MATCHES as u64))
        }
    };
    matches.truncate(MAX_MATCHES);
    let (matches, links) = paging.cut(matches, &sought.as_parameters());
    let rows = matches.iter().map(|it| {
        let size = html! { (it.size.map_or("folder".into(), bytes)) };
        row(it.id, [file_link(it.id, &it.path), size, moment(it.committed)])
    });
    let content = html! {
        (scope) h1 { "Find" } (sought.form(folder, false))
        @if !matches.is_empty() { p.dim { (amount) } }
        (table(&["Path", ">Size", "Saved"], "Nothing here has such a name.", rows))
        (links)
    };
    Ok(page(&visitor, Section::Files, Refresh::Still, content))
}

pub async fn trash(
    visitor: Visitor,
    Path(id): Path<String>,
    Parameters(paging): Parameters<Paging>,
    Parameters(sought): Parameters<Sought>,
) -> PageResult {
    let under = parse_id(&id)?;
    let (scope, pattern) = (scope(&visitor, under).await?, NamePattern::new(&sought.pattern()?)?);
    let earlier = earlier_folders(&visitor, under).await?;
    let folders = Vec::from_iter([under].into_iter().chain(earlier.iter().map(|it| it.entry.id)));
    let mut all =
        under_each(&visitor, &folders, |under, from| Query::Trash { under, from }).await?;
    let is_partial = all.len() >= MAX_RECORDS_READ;
    all.extend(earlier);
    let mut revived = Vec::new();
    if sought.name.trim().is_empty() {
        rushes_ledger::keep_outermost_deletions(&mut all);
        revived =
            under_each(&visitor, &folders, |under, from| Query::Revived { under, from }).await?;
        let last = under_each(&visitor, &folders, |under, from| Query::LastInTrash { under, from });
        rushes_ledger::gather_remainders(&mut all, &last.await?, &revived);
    }
    all.retain(|it| pattern.matches_name(&it.entry.name));
    all.sort_by_key(|it| Reverse(it.deleted.as_ref().map(|it| it.committed)));
    let (deleted, links) = paging.cut(all, &sought.as_parameters());
    let (mut rows, mut projects) = (Vec::new(), Projects::default());
    let undeleting = restoring::undeleting(&visitor);
    for it @ Located { entry, path, deleted } in &deleted {
        let Some(deletion) = deleted else { continue };
        let is_revived = revived.iter().any(|it| it.entry.id == entry.id);
        // A folder that has given its files to a namesake is only a husk.
        if entry.is_folder()
            && !is_revived
            && undeleting.has_twin(it).await?
            && undeleting.plan(it.clone()).await.is_ok_and(|all| all.is_empty())
        {
            continue;
        }
        let may_restore = projects.access_to(&visitor, entry).await? >= Some(Access::Editor);
        let cells = [
            html! { @if is_revived { "the rest of " } (file_link(entry.id, path)) },
            html! { (size_of_content(Some(&entry.content))) },
            author(&deletion.author),
            moment(deletion.committed),
            html! { @if may_restore { (restoring::button(&visitor, entry, entry.version, false)) } },
        ];
        rows.push(row(entry.id, cells));
    }
    let content = html! {
        (scope) h1 { "Trash" } (sought.form(under, true))
        @if is_partial {
            p.card.notice.warn {
                "Only the first " (number(MAX_RECORDS_READ as u64)) " deleted files were looked at. \
                 Open the trash of a smaller folder."
            }
        }
        (table(&["Path", ">Size", "Deleted by", "When", ""], "No such file has been deleted here.", rows))
        (links)
    };
    Ok(page(&visitor, Section::Files, Refresh::Still, content))
}

/// The deleted folders that had a live one's path, as after `rm -r out; mkdir out`.
async fn earlier_folders(visitor: &Visitor, folder: FileId) -> PageResult<Vec<Located>> {
    if folder == FileId::ROOT {
        return Ok(Vec::new());
    }
    let Located { path, deleted: None, .. } = locate(visitor, folder).await? else {
        return Ok(Vec::new());
    };
    let query = |_| Query::Occupants(path.clone());
    let mut all: Vec<Located> = visitor.hub.query_pages(MAX_RECORDS_READ, query).await?;
    all.retain(|it| it.deleted.is_some() && it.entry.is_folder());
    Ok(all)
}

/// Stops once it has [`MAX_RECORDS_READ`].
async fn under_each(
    visitor: &Visitor,
    folders: &[FileId],
    query: fn(FileId, Cursor) -> Query,
) -> PageResult<Vec<Located>> {
    let mut all = Vec::new();
    for &under in folders {
        let room = MAX_RECORDS_READ.saturating_sub(all.len());
        if room > 0 {
            all.extend(visitor.hub.query_pages::<Located>(room, |from| query(under, from)).await?);
        }
    }
    Ok(all)
}

async fn scope(visitor: &Visitor, folder: FileId) -> PageResult {
    let path = match folder {
        FileId::ROOT => DrivePath::default(),
        _ => locate(visitor, folder).await?.path,
    };
    Ok(html! { p.dim { "In " (file_link(folder, &path)) } })
}
