//! Name service for a lab whose servers are known by name. `a-b-c-d.test` is that address.
//!
//! Each node's namespace has the address of this machine's first name server for its own, and the
//! lab answers there. So the system's resolver is used as it is, and no query leaves the lab.

use std::net::{IpAddr, Ipv4Addr, UdpSocket};

use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;

use super::{Lab, Node, network};

const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_REVIEW_INTERVAL: Duration = Duration::from_secs(5);
const HEADER_BYTES: usize = 12;

pub fn host_name(ip: Ipv4Addr) -> String {
    format!("{}.test", ip.to_string().replace('.', "-"))
}

impl Lab {
    /// While it is silent, every node's queries wait.
    pub fn silence_dns(&self, is_silent: bool) -> Result<()> {
        self.update(|state| {
            state.dns_is_silent = is_silent;
            Ok(())
        })
    }

    /// Answers the node's queries from this process, until the lab is down.
    pub(super) fn serve_dns(&self, node: &Node) -> Result<()> {
        let settings = fs::read_to_string("/etc/resolv.conf").unwrap_or_default();
        let listed = |line: &str| line.strip_prefix("nameserver")?.trim().parse::<IpAddr>().ok();
        let server = settings.lines().find_map(listed).unwrap_or(Ipv4Addr::LOCALHOST.into());
        let netns = node.netns.as_deref();
        if !server.is_loopback() {
            self.batch("ip", netns, &format!("address add {server} dev lo scope host"))?;
        }
        let socket = network::inside(netns, || Ok(UdpSocket::bind((server, 53))?))?;
        socket.set_read_timeout(Some(IDLE_REVIEW_INTERVAL))?;
        let lab = self.clone();
        thread::spawn(move || {
            let mut query = [0; 512];
            while lab.state().is_ok_and(|state| state.up) {
                let Ok((_, asker)) = socket.recv_from(&mut query) else { continue };
                while lab.state().is_ok_and(|state| state.up && state.dns_is_silent) {
                    thread::sleep(REVIEW_INTERVAL);
                }
                // The asker may have given up.
                let _ = answer(&query).map(|answer| socket.send_to(&answer, asker));
            }
        });
        Ok(())
    }
}

pub fn answer(query: &[u8]) -> Option<Vec<u8>> {
    const TYPE_A: [u8; 2] = [0, 1];
    let name_bytes = query[HEADER_BYTES..].iter().position(|&byte| byte == 0)? + 1;
    let question = query.get(HEADER_BYTES..HEADER_BYTES + name_bytes + 4)?;
    let label = String::from_utf8_lossy(question.get(1..=question[0].into())?).replace('-', ".");
    let address = label.parse::<Ipv4Addr>().ok().filter(|_| question[name_bytes..][..2] == TYPE_A);
    let counts = [0x81, 0x80, 0, 1, 0, address.is_some().into(), 0, 0, 0, 0];
    let record =
        address.map(|it| [&[0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4], &it.octets()[..]].concat());
    Some([&query[..2], &counts, question, &record.unwrap_or_default()].concat())
}
