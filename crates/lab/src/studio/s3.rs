//! A real S3 service, MinIO on loopback, and a proxy before it that delays, refuses, slows and counts.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::Spec;
use crate::parallel::retry;
use crate::units::Rate;

const ACCESS_KEY: &str = "rushes-test";
const SECRET_KEY: &str = "rushes-test-secret";
/// A store opens hundreds of connections at once.
const BACKLOG: i32 = 4096;
const START_PATIENCE: Duration = Duration::from_secs(60);
const PIECE_BYTES: usize = 16 << 10;

pub struct Minio(Child);

impl Minio {
    pub fn start(folder: &Path, address: SocketAddr) -> Result<Self> {
        std::fs::create_dir_all(folder.join("footage"))?;
        let mut command = Command::new("minio");
        command.arg("server").arg(folder).args(["--quiet", "--address", &address.to_string()]);
        command.envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
        command.envs(
            ["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"].map(|name| (name, "off")),
        );
        let spawned = command.stdout(Stdio::null()).spawn();
        let minio = Self(spawned.context("cannot run `minio`, which scripts/test installs")?);
        retry(START_PATIENCE, || Ok(TcpStream::connect(address)?))
            .context("MinIO did not start")?;
        Ok(minio)
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn free_address() -> Result<SocketAddr> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?)
}

pub fn store_arguments(endpoint: SocketAddr) -> [String; 2] {
    ["--s3-bucket=footage".into(), format!("--s3-endpoint=http://{endpoint}")]
}

/// The keys that a store needs, for [`Spec::environment`].
pub fn environment() -> Vec<(String, String)> {
    let keys = [("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)];
    keys.map(|(name, key)| (name.to_owned(), key.to_owned())).into()
}

impl Spec {
    /// The same lab, with its stores using the S3 service at `endpoint`.
    pub fn over_s3(self, endpoint: SocketAddr) -> Spec {
        Spec {
            store_arguments: store_arguments(endpoint).into(),
            environment: environment(),
            ..self
        }
    }
}

pub enum Treatment {
    Delay(Duration),
    /// Passed on once this hears anything, whether or not its sender is still there.
    Await(mpsc::Receiver<()>),
    Throttle,
    HangUp,
    /// With this status and body, in the service's place.
    Answer(u16, String),
}

impl Treatment {
    pub fn refusal(status: u16, code: &str) -> Self {
        Self::Answer(status, format!("<Error><Code>{code}</Code></Error>"))
    }
}

pub const AT_ONCE: Treatment = Treatment::Delay(Duration::ZERO);

type Rule = Box<dyn FnMut(&str) -> Treatment + Send>;

/// Requests are named by their first line, such as `GET /footage/v1/id HTTP/1.1`.
#[derive(Clone)]
pub struct Proxy {
    pub address: SocketAddr,
    service: SocketAddr,
    rule: Arc<Mutex<Rule>>,
    answered: Arc<Mutex<Vec<Answered>>>,
    pub up: Arc<Link>,
    pub down: Arc<Link>,
}

/// One way between stores and the service. Bodies share it equally. As from a kernel's buffer, an
/// upload crosses it even after its sender has hung up.
#[derive(Default)]
pub struct Link {
    rate: Mutex<Option<Rate>>,
    free_at: Mutex<Option<Instant>>,
    carried_bytes: Mutex<u64>,
}

impl Link {
    /// Since this was last asked.
    pub fn take_carried_bytes(&self) -> u64 {
        std::mem::take(&mut self.carried_bytes.lock())
    }

    fn carry(&self, body: &[u8], to: &mut impl Write) -> io::Result<()> {
        let is_limited = self.rate.lock().is_some();
        for piece in body.chunks(if is_limited { PIECE_BYTES } else { usize::MAX }) {
            let (rate, now) = (*self.rate.lock(), Instant::now());
            if let Some(Rate { bits_per_second }) = rate {
                let time =
                    Duration::from_secs_f64(8.0 * piece.len() as f64 / bits_per_second as f64);
                let mut free_at = self.free_at.lock();
                let end = free_at.unwrap_or(now).max(now) + time;
                *free_at = Some(end);
                drop(free_at);
                thread::sleep(end - now);
            }
            *self.carried_bytes.lock() += piece.len() as u64;
            to.write_all(piece)?;
        }
        Ok(())
    }
}

pub struct Answered {
    pub request: String,
    pub is_absent: bool,
    pub bytes: usize,
    pub at: Instant,
}

impl Proxy {
    pub fn before(service: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let rule: Rule = Box::new(|_| AT_ONCE);
        let (address, rule) = (listener.local_addr()?, Arc::new(Mutex::new(rule)));
        let (answered, up, down) = Default::default();
        let proxy = Self { address, service, rule, answered, up, down };
        proxy.serve(listener)?;
        Ok(proxy)
    }

    /// A store in a network namespace needs a listener in there.
    pub fn serve(&self, listener: TcpListener) -> Result<()> {
        let proxy = self.clone();
        accept_each(listener, move |client| proxy.relay(client))
    }

    pub fn limit(&self, rate: Option<Rate>) {
        [&self.up, &self.down].into_iter().for_each(|link| *link.rate.lock() = rate);
    }

    pub fn set(&self, mut rule: impl FnMut(&str) -> Treatment + Send + 'static) {
        self.set_by_headers(move |head| rule(head.lines().next().unwrap_or_default()));
    }

    /// The rule is given a request's headers too.
    pub fn set_by_headers(&self, rule: impl FnMut(&str) -> Treatment + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }

    /// What the service has answered since this was last asked.
    pub fn take_answered(&self) -> Vec<Answered> {
        std::mem::take(&mut self.answered.lock())
    }

    fn relay(&self, client: TcpStream) -> io::Result<()> {
        let service = TcpStream::connect(self.service)?;
        client.set_nodelay(true).and(service.set_nodelay(true))?;
        let (mut client, mut service) = (BufReader::new(client), BufReader::new(service));
        loop {
            let (head, body) = read_message(&mut client, true)?;
            let request = head.lines().next().unwrap_or_default().to_owned();
            self.up.carry(&body, &mut io::sink())?;
            let treatment = self.rule.lock()(&head);
            match treatment {
                Treatment::Delay(delay) => thread::sleep(delay),
                Treatment::Await(release) => _ = release.recv(),
                Treatment::HangUp => return Ok(()),
                Treatment::Throttle => {
                    respond(client.get_mut(), &request, 503, &[])?;
                    continue;
                }
                Treatment::Answer(status, body) => {
                    respond(client.get_mut(), &request, status, body.as_bytes())?;
                    continue;
                }
            }
            service.get_mut().write_all(&[head.as_bytes(), &body].concat())?;
            let (head, body) = read_message(&mut service, !head.starts_with("HEAD"))?;
            let is_absent = head.starts_with("HTTP/1.1 404");
            let answer = Answered { request, is_absent, bytes: body.len(), at: Instant::now() };
            self.answered.lock().push(answer);
            client.get_mut().write_all(head.as_bytes())?;
            self.down.carry(&body, client.get_mut())?;
        }
    }
}

pub(crate) fn respond(
    to: &mut impl Write,
    request: &str,
    status: u16,
    body: &[u8],
) -> io::Result<()> {
    /// The library insists on a date.
    const HEADERS: &str = "ETag: \"0\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT";
    let head = format!("HTTP/1.1 {status} \r\n{HEADERS}\r\nContent-Length: {}\r\n\r\n", body.len());
    to.write_all(&[head.as_bytes(), if request.starts_with("HEAD") { &[] } else { body }].concat())
}

/// Gives each connection a thread.
pub(crate) fn accept_each(
    listener: TcpListener,
    converse: impl Fn(TcpStream) -> io::Result<()> + Clone + Send + 'static,
) -> Result<()> {
    rustix::net::listen(&listener, BACKLOG)?;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let converse = converse.clone();
            thread::spawn(move || converse(client));
        }
    });
    Ok(())
}

pub(crate) fn read_message(
    from: &mut impl BufRead,
    has_body: bool,
) -> io::Result<(String, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = |line: &str| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
    let mut body = Vec::new();
    let length = head.lines().find_map(length).filter(|_| has_body).unwrap_or(0);
    from.take(length).read_to_end(&mut body)?;
    Ok((head, body))
}

/// MinIO behind a proxy, gone when dropped.
pub struct S3 {
    pub proxy: Proxy,
    pub service: SocketAddr,
    _minio: Minio,
    _folder: tempfile::TempDir,
}

impl S3 {
    pub fn start() -> Result<Self> {
        let (folder, service) = (tempfile::tempdir()?, free_address()?);
        let minio = Minio::start(folder.path(), service)?;
        Ok(Self { proxy: Proxy::before(service)?, service, _minio: minio, _folder: folder })
    }
}
