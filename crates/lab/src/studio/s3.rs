//! A real S3 service, MinIO on loopback, and a proxy before it that delays, throttles and counts.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::Spec;
use crate::parallel::retry;

const ACCESS_KEY: &str = "rushes-test";
const SECRET_KEY: &str = "rushes-test-secret";
/// A store opens hundreds of connections at once.
const BACKLOG: i32 = 4096;
const START_PATIENCE: Duration = Duration::from_secs(60);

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
    Throttle,
    HangUp,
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
        let proxy = Self { address, service, rule, answered: Arc::default() };
        proxy.serve(listener)?;
        Ok(proxy)
    }

    /// A store in a network namespace needs a listener in there.
    pub fn serve(&self, listener: TcpListener) -> Result<()> {
        let proxy = self.clone();
        accept_each(listener, move |client| proxy.relay(client))
    }

    pub fn set(&self, rule: impl FnMut(&str) -> Treatment + Send + 'static) {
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
            let treatment = self.rule.lock()(&request);
            match treatment {
                Treatment::Delay(delay) => thread::sleep(delay),
                Treatment::HangUp => return Ok(()),
                Treatment::Throttle => {
                    let refusal = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n";
                    client.get_mut().write_all(refusal)?;
                    continue;
                }
            }
            service.get_mut().write_all(&[head.as_bytes(), &body].concat())?;
            let (head, body) = read_message(&mut service, !head.starts_with("HEAD"))?;
            let is_absent = head.starts_with("HTTP/1.1 404");
            let answer = Answered { request, is_absent, bytes: body.len(), at: Instant::now() };
            self.answered.lock().push(answer);
            client.get_mut().write_all(&[head.as_bytes(), &body].concat())?;
        }
    }
}

/// Gives each connection a thread.
pub(super) fn accept_each(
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

pub(super) fn read_message(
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
