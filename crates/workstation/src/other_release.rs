//! Notices that the studio runs another release. Until it follows, a workstation works offline.

use std::sync::Arc;
use std::time::Duration;

use rushes_hub_api::{Enrolment, release};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Parts, Workstation};

/// The new hub has yet to choose its leader, or the package has yet to be installed.
const MIN_ASKING_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ASKING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct OtherRelease {
    studios: watch::Sender<Option<u32>>,
    /// Why the mount has not been handed over to it.
    obstacle: parking_lot::Mutex<Option<String>>,
}

impl OtherRelease {
    /// Why this workstation is offline, if that is the reason.
    pub fn reason(&self) -> Option<String> {
        let (studios, own) = ((*self.studios.borrow())?, rushes_release::number());
        let step = match (rushes_release::program_of(studios), self.obstacle.lock().clone()) {
            _ if studios < own => "a data folder cannot go back, so upgrade the hub".into(),
            (None, _) => format!("install the package rushes-{studios}, and it follows by itself"),
            (_, Some(obstacle)) => format!("it cannot follow yet, as {obstacle}"),
            (_, None) => "it is about to follow".into(),
        };
        Some(format!("the studio runs release {studios}, and this machine {own}; {step}"))
    }
}

pub(crate) async fn watch(parts: Arc<Parts>, enrolment: Enrolment) {
    let (studios, mut interval) = (&parts.other_release.studios, MIN_ASKING_INTERVAL);
    loop {
        parts.hub.offline_because(release::may_be_another).await;
        if let Some(release) = release::of_studio(&enrolment).await {
            studios.send_replace(Some(release).filter(|it| *it != rushes_release::number()));
        }
        interval = tokio::select! {
            () = sleep(interval) => MAX_ASKING_INTERVAL.min(interval * 2),
            _ = parts.hub.online() => {
                studios.send_replace(None);
                MIN_ASKING_INTERVAL
            }
        };
    }
}

impl Workstation {
    /// Returns once the studio runs a later release that is installed here, and the data folder names it.
    pub async fn superseded(&self) {
        let is_ready =
            |it: &u32| *it > rushes_release::number() && rushes_release::program_of(*it).is_some();
        let mut studios = self.0.other_release.studios.subscribe();
        loop {
            let ready = studios.wait_for(|it| it.as_ref().is_some_and(is_ready)).await;
            let Ok(Some(release)) = ready.map(|it| *it) else {
                unreachable!("this holds the sender")
            };
            let data = self.0.data.clone();
            match tokio::task::spawn_blocking(move || rushes_release::name(&data, release)).await {
                Ok(Ok(())) => return,
                _ => self.note_obstacle_to_following("its data folder cannot be written".into()),
            }
            sleep(MAX_ASKING_INTERVAL).await;
        }
    }

    pub fn note_obstacle_to_following(&self, obstacle: String) {
        *self.0.other_release.obstacle.lock() = Some(obstacle);
    }
}
