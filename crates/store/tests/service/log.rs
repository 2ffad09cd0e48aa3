//! The hub's log.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use rushes_store::{Logged, MAX_SEGMENT_BYTES, StoreClient};
use tokio::sync::watch;

use crate::Rig;

impl Rig {
    fn hub(&self) -> StoreClient {
        let addresses = watch::channel(vec![self.listener.local_addr().to_string()]).1;
        StoreClient::start(self.studio.hub(), addresses)
    }
}

#[tokio::test]
async fn of_hubs_that_race_for_a_number_one_wins_and_the_others_are_given_its_segment() {
    let rig = Rig::start().await;
    let hubs = [(); 4].map(|()| rig.hub());
    for number in 1..=20 {
        let own = |hub: usize| Bytes::from(format!("{number} of {hub}"));
        let appends = (0..4).map(|hub| hubs[hub].append_segment(number, own(hub)));
        let mut answers = join_all(appends).await;
        let winner = answers.iter().position(|it| *it == Ok(Logged::Written)).unwrap();
        answers.remove(winner).unwrap();
        assert_eq!(answers, vec![Ok(Logged::Found(own(winner))); 3]);
        assert_eq!(hubs[winner].append_segment(number, own(winner)).await, Ok(Logged::Written));
    }
    let survey = hubs[0].survey_log().await.unwrap();
    assert_eq!((survey.last, survey.keeps_conditions), (20, Some(true)));
    assert_eq!(hubs[0].read_segment(21).await, Ok(Logged::Absent));
    assert!(rig.client.append_segment(21, Bytes::new()).await.is_err(), "a workstation appended");
}

#[tokio::test]
async fn a_segment_after_a_gap_does_not_count_and_the_largest_reads_back_whole() {
    let rig = Rig::start().await;
    let (hub, large) = (rig.hub(), Bytes::from(vec![7; MAX_SEGMENT_BYTES]));
    assert_eq!(hub.read_segment(2).await, Ok(Logged::Gap));
    assert_eq!(hub.append_segment(2, large.clone()).await, Ok(Logged::Gap));
    assert!(hub.fetch_segment(2).await == Ok(Some(large)));
}

#[tokio::test]
async fn a_chapter_goes_a_day_after_its_mark_and_its_numbers_are_never_free_again() {
    let rig = Rig::start().await;
    let hub = rig.hub();
    for number in [1, 9_999, 10_000] {
        hub.append_segment(number, "entries".into()).await.unwrap();
    }
    hub.trim_log(9_999).await.unwrap();
    assert_eq!(hub.read_segment(1).await, Ok(Logged::Found("entries".into())));
    for _ in 0..2 {
        hub.trim_log(10_000).await.unwrap();
    }
    assert!(hub.fetch_segment(1).await.unwrap().is_some());

    let mark = File::open(rig.folder.path().join("v1/log/00000000.gone")).unwrap();
    mark.set_modified(SystemTime::now() - Duration::from_secs(25 * 3600)).unwrap();
    hub.trim_log(10_000).await.unwrap();
    assert!(!fs::exists(rig.folder.path().join("v1/log/00000000")).unwrap());
    assert_eq!(hub.append_segment(1, "an old disk's".into()).await, Ok(Logged::Gone));
    assert_eq!(hub.append_segment(10_001, "more".into()).await, Ok(Logged::Written));
    assert_eq!(hub.survey_log().await.unwrap().last, 10_001);
}
