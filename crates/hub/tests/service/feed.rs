//! Listings and changes arrive in one order, only to those who may see them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rushes_hub_api::{FeedItem, HubError};
use rushes_ledger::limits::MAX_PAGE_ITEMS;
use rushes_ledger::*;

use crate::rig::*;

fn names_in(steps: Vec<rushes_hub_api::Step>) -> impl Iterator<Item = String> {
    steps.into_iter().flat_map(|step| step.news).filter_map(|news| match news {
        News::File(Update::Present(entry)) => Some(entry.name.to_string()),
        _ => None,
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_and_its_changes_give_every_file_once_across_a_failover() {
    const BEFORE: usize = MAX_PAGE_ITEMS + 100;
    const MEANWHILE: usize = 400;
    let mut rig = Rig::start(3).await;
    let (_, writer) = rig.workstation("ana", true).await;
    let (_, reader) = rig.workstation("ben", true).await;
    let project = make_project(&writer, "film").await;
    let file = move |number: usize| creation(project, &number.to_string(), Content::Empty);
    for batch in Vec::from_iter(0..BEFORE).chunks(1000) {
        commit(&writer, batch.iter().copied().map(file).collect()).await;
    }

    let mut feed = reader.follow(Position::default());
    assert!(matches!(next_news(&mut feed).await, FeedItem::Reset { history_lost: false, .. }));
    let writing = tokio::spawn(async move {
        for number in BEFORE..BEFORE + MEANWHILE {
            commit(&writer, vec![file(number)]).await;
        }
    });
    feed.watcher().list(project);
    let mut seen = loop {
        if let FeedItem::Listing { entries, .. } = next_news(&mut feed).await {
            break BTreeSet::from_iter(entries.iter().map(|entry| entry.name.to_string()));
        }
    };
    rig.stop(rig.leader()).await;
    while seen.len() < BEFORE + MEANWHILE {
        match next_news(&mut feed).await {
            FeedItem::Changes { steps, .. } => {
                names_in(steps).for_each(|name| assert!(seen.insert(name), "a file came twice"));
            }
            other => panic!("{other:?}"),
        }
    }
    writing.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_non_member_who_knows_a_folders_id_hears_nothing_of_it() {
    let rig = Rig::start(1).await;
    let (_, writer) = rig.workstation("ana", true).await;
    let (_, outsider) = rig.workstation("ben", false).await;
    let project = make_project(&writer, "secret").await;
    let grant = |access| rig.admin.manage(Action::Grant { user: "ben".into(), project, access });
    let mut feed = outsider.follow(Position::default());
    next_news(&mut feed).await;
    feed.watcher().list(project);
    let refused = next_news(&mut feed).await;
    assert!(matches!(
        refused,
        FeedItem::NotListed { error: HubError::Refused(Refusal::NotFound), .. }
    ));

    commit(&writer, vec![creation(project, "before", Content::Empty)]).await;
    grant(Some(Access::Viewer)).await.unwrap();
    commit(&writer, vec![creation(project, "during", Content::Empty)]).await;
    grant(None).await.unwrap();
    let end = commit(&writer, vec![creation(project, "after", Content::Empty)]).await;

    feed.watcher().reach(end);
    let mut heard = Vec::new();
    loop {
        let FeedItem::Changes { steps, position } = patiently(feed.next()).await else { panic!() };
        heard.extend(names_in(steps));
        if position >= end {
            break;
        }
    }
    assert_eq!(heard, ["during"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_position_from_another_history_is_noticed_everywhere() {
    let rig = Rig::start(1).await;
    let (_, client) = rig.workstation("ana", true).await;
    let real = client.catch_up().await.unwrap();
    for lost in
        [Position { hash: !real.hash, ..real }, Position { index: real.index + 999, ..real }]
    {
        assert_eq!(client.query(Query::Totals, lost).await.unwrap_err(), HubError::HistoryLost);
        let save = creation(FileId::ROOT, "f", Content::Empty);
        assert_eq!(client.submit(vec![save], lost).await.unwrap_err(), HubError::HistoryLost);
        let first = next_news(&mut client.follow(lost)).await;
        assert!(matches!(first, FeedItem::Reset { history_lost: true, .. }));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_hub_gone_requests_fail_at_once_and_the_feed_resumes_later() {
    let mut rig = Rig::start(1).await;
    let (_, client) = rig.workstation("ana", true).await;
    let mut feed = client.follow(Position::default());
    next_news(&mut feed).await;

    rig.stop(0).await;
    assert!(matches!(next_news(&mut feed).await, FeedItem::Offline(_)));
    let asked = Instant::now();
    assert!(client.totals().await.unwrap_err().is_transient());
    feed.watcher().list(FileId::ROOT);
    assert!(matches!(next_news(&mut feed).await, FeedItem::NotListed { .. }));
    assert!(asked.elapsed() < Duration::from_secs(1));

    rig.restart(0).await;
    patiently(client.online()).await;
    feed.watcher().list(FileId::ROOT);
    loop {
        match next_news(&mut feed).await {
            FeedItem::Listing { .. } => break,
            FeedItem::NotListed { error, .. } => panic!("not listed, though online: {error}"),
            _ => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_came_with_its_parent_misses_no_change_whenever_it_is_asked_for() {
    let rig = Rig::start(1).await;
    let (_, writer) = rig.workstation("ana", true).await;
    let (_, reader) = rig.workstation("ben", true).await;
    let mut feed = reader.follow(Position::default());
    next_news(&mut feed).await;
    for round in 0..8 {
        let [changes_first, hears_of_it, is_watched_twice] = [1, 2, 4].map(|bit| round & bit > 0);
        let project = make_project(&writer, &round.to_string()).await;
        let shot = make_folder(&writer, project, "shot").await;
        listing(&mut feed, project).await;
        if is_watched_twice {
            listing(&mut feed, shot).await;
            feed.watcher().unwatch(shot);
            listing(&mut feed, project).await;
        }
        let save = async |name| commit(&writer, vec![creation(shot, name, Content::Empty)]).await;
        if changes_first {
            let saved = save("early").await;
            if hears_of_it {
                feed.watcher().expect(saved);
            }
        }
        let entries = listing(&mut feed, shot).await;
        assert!(
            entries.len() == 1 || !(changes_first && hears_of_it),
            "it is older than an answer"
        );
        let mut seen = Vec::from_iter(entries.iter().map(|entry| entry.name.to_string()));
        save("late").await;
        while seen.last().is_none_or(|name| name != "late") {
            let FeedItem::Changes { steps, .. } = next_news(&mut feed).await else { panic!() };
            seen.extend(names_in(steps));
        }
        assert_eq!(seen, ["early", "late"][usize::from(!changes_first)..], "round {round}");
    }
}

/// Skips the changes that come before it.
async fn listing(feed: &mut rushes_hub_api::Feed, folder: FileId) -> Vec<Entry> {
    feed.watcher().list(folder);
    loop {
        if let FeedItem::Listing { entries, .. } = next_news(feed).await {
            return entries;
        }
    }
}
