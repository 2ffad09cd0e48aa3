//! The workstation's end of the control socket. Only its own user, and root, may use it.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryStreamExt};
use rushes_format::codec;
use serde::Serialize;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::protocol::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Message, framed};
use super::{Progress, Request, ShortPath};
use crate::{Parts, commands};

const MAX_CONNECTIONS: usize = 512;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The caller holds the data folder's lock, so a socket already there is a dead process's.
pub(crate) fn bind(socket: &Path) -> io::Result<UnixListener> {
    let _ = fs::remove_file(socket);
    let listener = UnixListener::bind(&ShortPath::to(socket)?.path)?;
    fs::set_permissions(socket, Permissions::from_mode(0o600))?;
    Ok(listener)
}

pub(crate) async fn serve(parts: Arc<Parts>, listener: UnixListener) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => drop(connections.spawn(converse(parts.clone(), stream))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a command");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}

/// The final message of a command that succeeded.
pub(crate) fn done(reply: impl Serialize) -> Vec<u8> {
    codec::encode(&Message::Done(reply))
}

pub(crate) fn part(reply: impl Serialize) -> Vec<u8> {
    codec::encode(&Message::Part(reply))
}

async fn converse(parts: Arc<Parts>, stream: UnixStream) -> anyhow::Result<()> {
    let asker = stream.peer_cred()?.uid();
    ensure!(asker == 0 || asker == rustix::process::geteuid().as_raw(), "another user");
    let mut frames = framed(stream, MAX_REQUEST_BYTES);
    let frame = timeout(REQUEST_TIMEOUT, frames.try_next()).await??.context("no request")?;
    frames.codec_mut().set_max_frame_length(MAX_REPLY_BYTES);
    let (mut replies, mut hung_up) = frames.split();

    let (progress, mut shown) = watch::channel(Progress::default());
    let (output, mut parts_to_send) = mpsc::channel(1);
    let must_finish = AtomicBool::new(false);
    let work = async {
        let request: Request = codec::decode(&frame)
            .context("this mount runs another release of Rushes than the command; restart it")?;
        commands::run(&parts, request, &progress, &output, &must_finish).await
    };
    let mut work = std::pin::pin!(work);
    let last = loop {
        tokio::select! {
            result = &mut work => break Some(result),
            _ = hung_up.next() => break None,
            Some(part) = parts_to_send.recv() => if replies.send(Bytes::from(part)).await.is_err() {
                break None;
            },
            () = sleep(PROGRESS_INTERVAL) => if shown.has_changed()? {
                let message = Message::<()>::Progress(shown.borrow_and_update().clone());
                if replies.send(Bytes::from(codec::encode(&message))).await.is_err() {
                    break None;
                }
            },
        }
    };
    let Some(last) = last else {
        if must_finish.load(Relaxed)
            && let Err(error) = work.await
        {
            tracing::warn!("a command that was left to finish has failed: {error:#}");
        }
        return Ok(());
    };
    let failed = |error| codec::encode(&Message::<()>::Failed(format!("{error:#}")));
    Ok(replies.send(last.unwrap_or_else(failed).into()).await?)
}
