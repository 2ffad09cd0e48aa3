//! What `rushes admin status` says of a bucket that may have gone back.

use anyhow::Result;
use rushes_hub_api::HubClient;
use rushes_ledger::{Answer, Lacking, Position, Query};
use rushes_terminal::{inert, say};
use serde_json::{Value, json};

const MAX_NAMED: usize = 100;

pub struct Losses {
    is_checking: bool,
    named: Vec<Lacking>,
    has_more: bool,
}

impl Losses {
    pub async fn ask(hub: &HubClient) -> Option<Self> {
        let answer = hub.query(Query::Stocktaking, Position::default()).await.ok()?.value;
        let Answer::Stocktaking(progress) = answer else { return None };
        let asked = hub.query_pages(MAX_NAMED + 1, |from| Query::Lacking { from });
        let mut named: Vec<Lacking> = asked.await.ok()?;
        let has_more = named.len() > MAX_NAMED;
        named.sort_by_key(|it| !it.is_current);
        named.truncate(MAX_NAMED);
        Some(Self { is_checking: progress.next.is_some(), named, has_more })
    }

    pub fn json(&self) -> Value {
        let version = |it: &Lacking| {
            let path = it.path.as_ref().map(ToString::to_string);
            json!({ "path": path, "version": it.version.id.1, "current": it.is_current })
        };
        let versions = Vec::from_iter(self.named.iter().map(version));
        json!({ "checking": self.is_checking, "versions": versions, "more": self.has_more })
    }

    pub fn show(&self) -> Result<()> {
        if self.is_checking {
            say!("The bucket may have gone back, so every version is being looked for.")?;
        }
        for it in &self.named {
            let path = it.path.as_ref().map_or("A file in a snapshot".into(), ToString::to_string);
            say!("{} {it}", inert(&path))?;
        }
        if self.has_more {
            say!("More versions lack blocks; see `rushes admin verify`.")?;
        }
        Ok(())
    }
}
