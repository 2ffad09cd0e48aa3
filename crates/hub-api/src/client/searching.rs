//! A whole search by name, as several queries side by side.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{Answer, FileId, Lead, Match, Name, Position, Query};

use crate::{HubClient, HubError};

/// Each takes one of the hub's threads for reading.
const QUERIES_AT_ONCE: usize = 8;

impl HubClient {
    /// In the order of their paths. It stops early once it has more than `limit`. What is moved
    /// meanwhile may be missed.
    pub async fn find(
        &self,
        (under, pattern): (FileId, &Name),
        at_least: Position,
        limit: usize,
    ) -> Result<Vec<Match>, HubError> {
        let (mut leads, mut matches) = (Lead::all_under(under), Vec::new());
        let mut asked = FuturesUnordered::new();
        while matches.len() <= limit {
            while !leads.is_empty() && asked.len() < QUERIES_AT_ONCE {
                let share = leads.len().div_ceil(QUERIES_AT_ONCE).min(MAX_LISTED_IDS);
                let (pattern, leads) = (pattern.clone(), leads.split_off(leads.len() - share));
                asked.push(self.query(Query::Search { pattern, leads }, at_least));
            }
            match asked.next().await.transpose()?.map(|it| it.value) {
                Some(Answer::Search(found)) => {
                    leads.extend(found.leads);
                    matches.extend(found.matches);
                }
                Some(_) => return Err(HubError::wrong_reply()),
                None => break,
            }
        }
        matches.sort();
        matches.dedup_by(|a, b| a.path == b.path);
        Ok(matches)
    }
}
