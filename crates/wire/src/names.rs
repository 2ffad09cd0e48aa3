//! Host names, looked up so that a silent or slow DNS holds up nothing else.
//!
//! The system's resolver blocks for up to a minute and cannot be cancelled. So each name has at most
//! one lookup under way, on a thread of its own and not in the pool that does disk work. A lookup
//! outlives callers that give up, and its answer serves until there is a newer one.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// Names come from the studio's roster, which is what bounds them.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    found: Option<Vec<SocketAddr>>,
    answered_at: Option<Instant>,
    failure: String,
    is_being_looked_up: bool,
}

/// The last known addresses of a `HOST:PORT`. It waits only if none was ever found. An answer or a
/// failure that is older than `refresh_after` is looked up again.
pub async fn resolve(address: &str, refresh_after: Duration) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let name = NAMES.lock().entry(address.into()).or_default().clone();
    let is_due = name.send_if_modified(|name| {
        let is_old = name.answered_at.is_none_or(|at| at.elapsed() >= refresh_after);
        is_old && !std::mem::replace(&mut name.is_being_looked_up, true)
    });
    if is_due {
        let (address, told) = (address.to_owned(), name.clone());
        let look_up = move || record(&told, address.to_socket_addrs().map(Vec::from_iter));
        if let Err(error) = std::thread::Builder::new().name("dns".into()).spawn(look_up) {
            record(&name, Err(error));
        }
    }
    let mut changes = name.subscribe();
    let name = changes.wait_for(|name| name.found.is_some() || !name.is_being_looked_up).await;
    let Name { found, failure, .. } = &*name.expect("the sender is here");
    found.clone().ok_or_else(|| io::Error::other(failure.clone()))
}

fn record(name: &watch::Sender<Name>, answer: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        (name.is_being_looked_up, name.answered_at) = (false, Some(Instant::now()));
        match answer {
            Ok(addresses) => name.found = Some(addresses),
            Err(error) => name.failure = error.to_string(),
        }
    });
}
