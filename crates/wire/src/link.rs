//! One TLS connection, the same at both ends: one task owns the stream, writes what others queue,
//! and hands what it reads to the client's or the server's rules.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use metrics::{Counter, counter};
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Sleep, sleep};
use tokio_util::sync::CancellationToken;

use crate::frame::{CallId, Kind, Packet, PacketReader};
use crate::gauge::Gauge;
use crate::outbox::{Outbox, Outgoing};
use crate::protocol::Limits;
use crate::{Error, Priority, Result};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a closing side stays to deliver its reason.
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_GOODBYE_CHARS: usize = 250;
/// How long a message may wait to travel with another.
const MAX_LINGER: Duration = Duration::from_millis(8);

pub(crate) struct Link {
    pub limits: Limits,
    pub gauge: Arc<Gauge>,
    /// Cancelled once `reason` is set.
    pub closed: CancellationToken,
    reason: OnceLock<Error>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    close_when_idle: bool,
    /// Set while the writer has nothing to write, and its task is not running.
    idle_writer: Option<Waker>,
    /// Waiting for the next message, or for the writer's next sweep.
    lingering: Vec<(Priority, Outgoing)>,
    /// When the last message that may linger was sent.
    lingerer_at: Option<Instant>,
    /// Such messages are coming often, so the writer looks for them by itself.
    is_sweeping: bool,
}

impl State {
    fn release_lingering(&mut self) {
        self.lingering.drain(..).for_each(|(lane, message)| self.outbox.push(lane, message));
    }

    /// Leaves `sweep` to wake the writer for as long as messages may linger.
    fn poll_sweep(&mut self, context: &mut Context, sweep: &mut Option<Pin<Box<Sleep>>>) {
        while self.is_sweeping {
            let timer = sweep.get_or_insert_with(|| Box::pin(sleep(MAX_LINGER)));
            if timer.as_mut().poll(context).is_pending() {
                return;
            }
            *sweep = None;
            self.is_sweeping = self.lingerer_at.is_some_and(|at| at.elapsed() < MAX_LINGER);
            self.release_lingering();
        }
    }
}

fn wake_writer(mut state: MutexGuard<State>) {
    let writer = state.idle_writer.take();
    drop(state);
    if let Some(writer) = writer {
        writer.wake();
    }
}

/// The client's or the server's reaction to a message. An error ends the connection.
pub(crate) trait Receiver: Send {
    fn receive(&mut self, packet: Packet) -> impl Future<Output = Result<()>> + Send;
}

impl Link {
    pub fn new(limits: Limits, gauge: Arc<Gauge>) -> Arc<Self> {
        Arc::new(Self {
            limits,
            gauge,
            closed: CancellationToken::new(),
            reason: OnceLock::new(),
            state: Mutex::default(),
        })
    }

    pub fn send(&self, priority: Priority, message: impl Into<Outgoing>) -> Result<()> {
        let mut state = self.state.lock();
        self.check_open()?;
        state.release_lingering();
        state.outbox.push(priority, message.into());
        wake_writer(state);
        Ok(())
    }

    /// As [`Self::send`]. But while such messages come often, each waits for the next write, which
    /// saves waking a thread at both ends.
    pub fn send_soon(&self, priority: Priority, message: Outgoing) -> Result<()> {
        let mut state = self.state.lock();
        self.check_open()?;
        let last = state.lingerer_at.replace(Instant::now());
        state.lingering.push((priority, message));
        if !state.is_sweeping {
            state.release_lingering();
            state.is_sweeping = last.is_some_and(|at| at.elapsed() < MAX_LINGER / 2);
            wake_writer(state);
        }
        Ok(())
    }

    /// Sends a message with no body. On a closed connection it has nothing left to say.
    pub fn signal(&self, priority: Priority, kind: Kind, call: CallId) {
        let _ = self.send(priority, Packet::signal(kind, call));
    }

    /// See [`Outbox::withdraw`].
    pub fn withdraw(&self, call: CallId) -> bool {
        self.state.lock().outbox.withdraw(call)
    }

    pub fn check_open(&self) -> Result<()> {
        self.reason.get().cloned().map_or(Ok(()), Err)
    }

    /// The first reason given is the one that everybody sees.
    pub fn close(&self, reason: Error) -> Error {
        let reason = self.reason.get_or_init(|| reason).clone();
        let mut state = self.state.lock();
        (state.outbox, state.lingering) = Default::default();
        wake_writer(state);
        self.closed.cancel();
        reason
    }

    pub fn close_when_idle(&self) {
        let mut state = self.state.lock();
        state.close_when_idle = true;
        state.release_lingering();
        wake_writer(state);
    }

    /// Runs the connection until it fails, is closed, or `interruption` gives a reason to end it.
    pub async fn run(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        mut receiver: impl Receiver,
        interruption: impl Future<Output = Error>,
    ) -> Error {
        let (reader, writer) = tokio::io::split(stream);
        let mut packets = PacketReader::new(reader, self.limits, self.gauge.promised_bytes.clone());
        let mut writing = std::pin::pin!(self.write(writer));
        let reason = tokio::select! {
            biased;
            // The writer's turn comes below. A task that woke itself would wake a second thread.
            () = poll_fn(|_| { self.state.lock().idle_writer = None; Poll::Pending }) => unreachable!(),
            reason = interruption => reason,
            () = self.closed.cancelled() => self.close_here(),
            Err(reason) = self.read(&mut packets, &mut receiver) => reason,
            result = &mut writing => {
                return self.close(result.err().unwrap_or_else(|| self.close_here()));
            }
        };
        let reason = self.close(reason);
        drop(receiver);
        if is_worth_telling(&reason) {
            // Closing a socket with unread bytes resets it, which could destroy the goodbye.
            let (mut reader, mut sink) = (packets.into_inner(), tokio::io::sink());
            let parting = async { tokio::join!(writing, tokio::io::copy(&mut reader, &mut sink)) };
            let _ = tokio::time::timeout(GOODBYE_TIMEOUT, parting).await;
        }
        reason
    }

    pub fn close_here(&self) -> Error {
        self.close(Error::Lost("this machine closed it".into()))
    }

    async fn read(
        &self,
        packets: &mut PacketReader<impl AsyncRead + Unpin>,
        receiver: &mut impl Receiver,
    ) -> Result<std::convert::Infallible> {
        let received = self.counter("rushes_wire_received_bytes_total");
        loop {
            let packet = packets.next().await?;
            received.increment(packet.body_bytes() as u64);
            if packet.kind == Kind::Goodbye {
                return Err(Error::Refused(printable(&String::from_utf8_lossy(&packet.head))));
            }
            receiver.receive(packet).await?;
            // The socket's own reads are not counted against the task's turn.
            tokio::task::consume_budget().await;
        }
    }

    async fn write(&self, mut writer: impl AsyncWrite + Unpin) -> Result<()> {
        let sent = self.counter("rushes_wire_sent_bytes_total");
        let mut sweep = None;
        loop {
            let next = poll_fn(|context| self.poll_next_write(context, &mut sweep));
            if let Some((copied, slice)) = next.await {
                sent.increment((copied.len() + slice.len()) as u64);
                writer.write_all_buf(&mut Buf::chain(copied.as_slice(), slice)).await?;
                writer.flush().await?;
            } else if let Some(reason) = self.reason.get() {
                writer.write_all(&self.goodbye_frame(reason)).await?;
                return Ok(writer.shutdown().await?);
            } else {
                return Ok(writer.shutdown().await?);
            }
        }
    }

    /// `None` once it is time to close.
    fn poll_next_write(
        &self,
        context: &mut Context,
        sweep: &mut Option<Pin<Box<Sleep>>>,
    ) -> Poll<Option<(Vec<u8>, Bytes)>> {
        let mut state = self.state.lock();
        state.poll_sweep(context, sweep);
        let next = state.outbox.next_write();
        if next.is_none() && !state.close_when_idle && self.reason.get().is_none() {
            state.idle_writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(next)
    }

    fn goodbye_frame(&self, reason: &Error) -> Vec<u8> {
        let head = printable(&reason.to_string()).into();
        let mut frame = Vec::new();
        let mut packet = Packet { head, ..Packet::signal(Kind::Goodbye, 0) };
        packet.cut_frame(crate::frame::GOODBYE_LANE, true, &mut frame);
        frame
    }

    fn counter(&self, name: &'static str) -> Counter {
        counter!(name, "protocol" => self.limits.protocol)
    }
}

/// Whether the other side is at fault, and would otherwise never learn why it was dropped.
fn is_worth_telling(reason: &Error) -> bool {
    matches!(reason, Error::Untrusted(_) | Error::Malformed(_) | Error::TooLarge { .. })
}

/// A reason can quote the other side's bytes, and ends up in logs and terminals.
fn printable(text: &str) -> String {
    text.chars().filter(|c| !c.is_control()).take(MAX_GOODBYE_CHARS).collect()
}
