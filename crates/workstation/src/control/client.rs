//! The command's end of the control socket.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use rushes_format::codec;
use serde::de::DeserializeOwned;
use tokio::net::UnixStream;

use super::protocol::{MAX_REPLY_BYTES, Message, framed};
use super::{Progress, Request, ShortPath};

/// The workstation's process has ended. Another may have taken its place.
#[derive(Debug)]
pub struct Gone(String);

impl std::fmt::Display for Gone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Gone {}

/// Runs `request` on the workstation behind `socket`. `T` is the type that its command names.
pub async fn call<T: DeserializeOwned>(
    socket: &Path,
    request: &Request,
    on_progress: impl FnMut(Progress),
) -> anyhow::Result<T> {
    follow(socket, request, on_progress, |_| Ok(())).await
}

/// As [`call`], for a command whose reply comes in parts.
pub async fn follow<T: DeserializeOwned>(
    socket: &Path,
    request: &Request,
    mut on_progress: impl FnMut(Progress),
    mut on_part: impl FnMut(T) -> anyhow::Result<()>,
) -> anyhow::Result<T> {
    let connected = async { UnixStream::connect(&ShortPath::to(socket)?.path).await };
    let stream = connected.await.map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied => {
            anyhow!("this drive was mounted by another user; run the command as that user")
        }
        _ => {
            Gone(format!("cannot reach {}: {error}; is `rushes mount` running?", socket.display()))
                .into()
        }
    })?;
    let mut frames = framed(stream, MAX_REPLY_BYTES);
    let stopped =
        || Gone("the workstation stopped before it answered; mount the drive again".into());
    frames.send(Bytes::from(codec::encode(request))).await.map_err(|error| match error.kind() {
        ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => stopped().into(),
        _ => anyhow!(error),
    })?;
    loop {
        let frame = frames.try_next().await.ok().flatten();
        let frame = frame.ok_or_else(stopped)?;
        match codec::decode(&frame)
            .context("the mount runs another release of Rushes; restart it")?
        {
            Message::Progress(progress) => on_progress(progress),
            Message::Part(part) => on_part(part)?,
            Message::Done(reply) => return Ok(reply),
            Message::Failed(reason) => bail!(reason),
        }
    }
}
