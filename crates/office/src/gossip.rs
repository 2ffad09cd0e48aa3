//! The thread that gives [`Membership`] and [`Nearness`] a socket and a clock, and publishes the roster.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use nix::sys::time::TimeSpec;
use rushes_format::MachineId;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::datagram::{Datagram, Keys, MAX_DATAGRAM_BYTES, OfficeKey};
use crate::distance::{self, Distances};
use crate::membership::Membership;
use crate::nearness::{Nearness, Sounding, Switches};
use crate::{
    Command, Enrolled, MAX_QUEUED_COMMANDS, Member, Office, OfficeConfig, Roster, remembered,
};

/// While many machines come at once, their arrivals are published together.
const MIN_ROSTER_GAP: Duration = Duration::from_millis(50);

/// Reading stops after this many datagrams, so that a flood cannot hold up the timers.
const MAX_DATAGRAMS_PER_TURN: usize = 512;

/// Absent peers are remembered too, to rejoin a divided office, until there are this many.
const MAX_REMEMBERED_ABSENT: usize = 256;

/// Of those whose key this machine lacks. Others are noted once these have been taken.
const MAX_STRANGERS: usize = 4;

struct Gossip {
    membership: Membership,
    nearness: Nearness,
    distances: Distances,
    /// Of every live member, far ones included.
    addresses: BTreeMap<MachineId, SocketAddr>,
    switches: watch::Sender<Arc<Switches>>,
    awaiting_survey: Vec<oneshot::Sender<Vec<MachineId>>>,
    socket: UdpSocket,
    office: String,
    keys: Keys,
    strangers: watch::Sender<BTreeSet<SocketAddr>>,
    started: Instant,
    roster: watch::Sender<Arc<Roster>>,
    roster_is_stale: bool,
    roster_due: Instant,
    absentees: watch::Sender<Vec<(MachineId, SocketAddr)>>,
    enrolled: watch::Receiver<Enrolled>,
    peers_file: PathBuf,
    remembered: BTreeMap<MachineId, SocketAddr>,
    remembered_is_unsaved: bool,
    saving: Option<JoinHandle<()>>,
}

pub(crate) fn spawn(config: OfficeConfig, socket: std::net::UdpSocket) -> io::Result<Office> {
    let OfficeConfig { id, advertise: address, weight, disk, switch, .. } = config;
    let generation = wall_clock().as_millis() as u64;
    let me = Member { id, address, weight, disk, generation, is_slow: false, switch };
    let (switches, switches_receiver) = watch::channel(Arc::default());
    let (roster, roster_receiver) = watch::channel(Arc::new(Roster::new(vec![me])));
    let (enrolled_sender, enrolled) = watch::channel(Enrolled::default());
    let (commands, command_receiver) = mpsc::channel(MAX_QUEUED_COMMANDS);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    socket.set_nonblocking(true)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    let socket = {
        let _context = runtime.enter();
        UdpSocket::from_std(socket)?
    };
    let gossip = Gossip {
        membership: Membership::new(me, rand::random(), Duration::ZERO),
        nearness: Nearness::new(id, rand::random()),
        distances: Distances::default(),
        addresses: BTreeMap::new(),
        switches,
        awaiting_survey: Vec::new(),
        socket,
        keys: Keys::new(Some(OfficeKey::new(&config.gossip_key, &config.office))),
        strangers: watch::Sender::default(),
        office: config.office,
        started: Instant::now(),
        roster,
        roster_is_stale: false,
        roster_due: Instant::now(),
        absentees: watch::Sender::default(),
        enrolled,
        remembered: remembered::load(&config.peers_file).into_iter().collect(),
        remembered_is_unsaved: false,
        peers_file: config.peers_file,
        saving: None,
    };
    let remembered_others = gossip.remembered.keys().any(|other| *other != id);
    let (strangers, absentees) = (gossip.strangers.clone(), gossip.absentees.subscribe());
    gossip.publish_absentees();
    std::thread::Builder::new()
        .name("gossip".into())
        .spawn(move || runtime.block_on(gossip.run(command_receiver)))?;
    Ok(Office {
        id,
        roster: roster_receiver,
        switches: switches_receiver,
        enrolled: enrolled_sender,
        commands,
        remembered_others,
        absentees,
        strangers,
    })
}

/// The clock by which the kernel stamps arrivals.
fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns a datagram's length, its sender, and when it reached this machine, however late this thread has run.
fn receive_stamped(
    socket: &UdpSocket,
    buffer: &mut [u8],
) -> io::Result<(usize, Option<SocketAddr>, Duration)> {
    let (mut parts, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let message = recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut parts,
        Some(&mut control),
        MsgFlags::empty(),
    )?;
    let arrived_at = match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestampns(time)) => time.into(),
        _ => wall_clock(),
    };
    let sender = message.address.and_then(|it| match it.as_sockaddr_in() {
        Some(old) => Some((*old).into()),
        None => Some((*it.as_sockaddr_in6()?).into()),
    });
    Ok((message.bytes, sender, arrived_at))
}

impl Gossip {
    async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        self.refresh_contacts();
        loop {
            // Answers that arrived while this thread was not running count before any timeout.
            self.receive();
            self.membership.handle_timeout(self.started.elapsed());
            self.nearness.handle_timeout(self.started.elapsed());
            for peer in self.distances.poll_probes(self.started.elapsed()) {
                self.nearness.probe(peer, distance::ROUND);
            }
            self.transmit().await;
            self.publish_roster();
            self.publish_nearness();
            self.save_remembered();

            let mut wake = self.started + self.membership.next_timeout();
            for at in self.nearness.next_timeout().into_iter().chain(self.distances.next_timeout())
            {
                wake = wake.min(self.started + at);
            }
            if self.roster_is_stale {
                wake = wake.min(self.roster_due);
            }
            tokio::select! {
                _ = self.socket.readable() => {}
                () = tokio::time::sleep_until(wake) => {}
                Ok(()) = self.enrolled.changed() => {
                    self.roster_is_stale = true;
                    self.refresh_contacts();
                }
                command = commands.recv() => match command {
                    Some(Command::Suspect(id)) => self.membership.handle_suspicion(id, self.started.elapsed()),
                    Some(Command::CallRoll) => self.membership.call_roll(),
                    Some(Command::Move(address)) => {
                        tracing::info!(%address, "this machine has a new address; rejoining the office");
                        self.change(Member { address, ..self.membership.me() });
                    }
                    Some(Command::SetSlow(is_slow)) => self.change(Member { is_slow, ..self.membership.me() }),
                    Some(Command::SetKey(key)) => {
                        self.keys = Keys::new(key.map(|key| OfficeKey::new(&key, &self.office)));
                        self.membership.call_roll();
                    }
                    Some(Command::RotateKey(key)) => {
                        self.keys.rotate(OfficeKey::new(&key, &self.office), self.started.elapsed());
                        self.membership.call_roll();
                    }
                    Some(Command::SlowTransfers) => self.nearness.handle_slow_transfers(self.peers(), self.started.elapsed()),
                    Some(Command::Survey(report)) => {
                        self.awaiting_survey.push(report);
                        self.nearness.begin_survey(self.peers(), self.started.elapsed());
                    }
                    Some(Command::Leave) => {
                        self.membership.handle_leave();
                        self.transmit().await;
                        break;
                    }
                    None => break,
                },
            }
        }
        // `leave` returns when `commands` closes, and by then the port must be free.
        drop(self);
    }

    fn change(&mut self, me: Member) {
        if me != self.membership.me() {
            self.membership.handle_change(me, self.started.elapsed());
        }
    }

    fn peers(&self) -> Vec<MachineId> {
        let me = self.membership.me().id;
        self.roster.borrow().members().iter().map(|peer| peer.id).filter(|id| *id != me).collect()
    }

    fn receive(&mut self) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..MAX_DATAGRAMS_PER_TURN {
            let receive = || receive_stamped(&self.socket, &mut buffer);
            let Ok((length, sender, arrived_at)) = self.socket.try_io(Interest::READABLE, receive)
            else {
                break;
            };
            let is_member = |id| self.addresses.contains_key(&id);
            let (datagram, has_its_key) =
                self.keys.open(&buffer[..length], is_member, self.started.elapsed()).unzip();
            if has_its_key != Some(true) {
                self.strangers
                    .send_modify(|all| all.extend(sender.filter(|_| all.len() < MAX_STRANGERS)));
            }
            match datagram {
                Some(Datagram::Sounding(
                    from,
                    Sounding::Echo { round: distance::ROUND, sent_at, held },
                )) => {
                    // It is `None` if a clock has been set meanwhile.
                    let round_trip = arrived_at.checked_sub(sent_at.saturating_add(held));
                    if let Some((from, round_trip)) = self.addresses.get(&from).zip(round_trip) {
                        self.roster_is_stale |= self.distances.handle_echo(from.ip(), round_trip);
                    }
                }
                Some(Datagram::Sounding(from, sounding)) => {
                    self.nearness.handle(from, sounding, arrived_at, self.started.elapsed());
                }
                Some(datagram) => self.membership.handle_datagram(datagram, self.started.elapsed()),
                None => metrics::counter!("rushes_gossip_refused_total").increment(1),
            }
        }
    }

    async fn transmit(&mut self) {
        while let Some((address, datagram)) = self.next_datagram() {
            let is_member = || self.addresses.values().any(|it| *it == address);
            let Some(bytes) = self.keys.seal(&datagram, is_member, self.started.elapsed()) else {
                continue;
            };
            // Datagrams for a machine that has left the network wait in the socket's buffer for
            // its address to resolve. Waiting for room behind them would silence this one too.
            let sent = tokio::time::timeout(Duration::ZERO, self.socket.send_to(&bytes, address));
            if !matches!(sent.await, Ok(Ok(_))) {
                metrics::counter!("rushes_gossip_unsent_total").increment(1);
            }
        }
    }

    fn next_datagram(&mut self) -> Option<(SocketAddr, Datagram)> {
        while let Some((peer, sounding)) = self.nearness.poll_transmit() {
            if let Some(&address) = self.addresses.get(&peer) {
                let stamped = sounding.stamped(wall_clock());
                return Some((address, Datagram::Sounding(self.membership.me().id, stamped)));
            }
        }
        self.membership.poll_transmit()
    }

    fn publish_nearness(&mut self) {
        if let Some(switches) = self.nearness.poll_switches() {
            self.switches.send_replace(Arc::new(switches));
        }
        if let Some(findings) = self.nearness.poll_findings() {
            self.awaiting_survey.drain(..).for_each(|report| _ = report.send(findings.clone()));
        }
    }

    fn publish_roster(&mut self) {
        self.roster_is_stale |= self.membership.poll_changed();
        if !self.roster_is_stale || Instant::now() < self.roster_due {
            return;
        }
        self.roster_is_stale = false;
        let mut members: Vec<Member> = self.membership.members().collect();
        members.retain(|member| !self.enrolled.borrow().revoked.contains(&member.id));
        members.sort_by_key(|member| member.id);
        self.addresses = members.iter().map(|member| (member.id, member.address)).collect();
        let places = members.iter().map(|member| (member.id, member.address.ip()));
        self.distances.handle_members(self.membership.me().address.ip(), places);
        let far = members.extract_if(.., |member| self.distances.is_far(member.address.ip()));
        let far = BTreeSet::from_iter(far.map(|member| member.id));
        let old = self.roster.borrow().clone();
        let suspects = self.membership.suspects().filter(|id| !far.contains(id)).collect();
        if members == old.members() && suspects == *old.suspects() && far.len() == old.far_count() {
            return self.publish_absentees();
        }
        metrics::gauge!("rushes_office_members").set(members.len() as f64);
        let roster =
            Arc::new(old.with_members(members).with_suspects(suspects).with_far_count(far.len()));
        self.remember(&roster);
        self.nearness.keep_only(|id| roster.member(id).is_some());
        self.roster.send_replace(roster);
        self.roster_due = Instant::now() + MIN_ROSTER_GAP;
        self.publish_absentees();
    }

    fn publish_absentees(&self) {
        let me = self.membership.me().id;
        let is_absent = |(id, _): &(MachineId, _)| *id != me && !self.addresses.contains_key(id);
        self.absentees.send_replace(self.contacts().into_iter().filter(is_absent).collect());
    }

    fn remember(&mut self, roster: &Roster) {
        let mut is_changed = false;
        for member in roster.members() {
            is_changed |= self.remembered.insert(member.id, member.address) != Some(member.address);
        }
        if is_changed {
            let mut absent_count = 0;
            self.remembered.retain(|id, _| {
                let is_present = roster.member(*id).is_some();
                absent_count += usize::from(!is_present);
                is_present || absent_count <= MAX_REMEMBERED_ABSENT
            });
            self.remembered_is_unsaved = true;
            self.refresh_contacts();
        }
    }

    fn refresh_contacts(&mut self) {
        self.membership.handle_contacts(self.contacts());
    }

    fn contacts(&self) -> Vec<(MachineId, SocketAddr)> {
        let enrolled = self.enrolled.borrow();
        let mut contacts = self.remembered.clone();
        contacts.extend(enrolled.addresses.iter().copied());
        contacts.retain(|id, _| !enrolled.revoked.contains(id));
        contacts.into_iter().collect()
    }

    /// On another thread, one write at a time, because a stalled disk must not stop the answers.
    fn save_remembered(&mut self) {
        if self.remembered_is_unsaved && self.saving.as_ref().is_none_or(JoinHandle::is_finished) {
            self.remembered_is_unsaved = false;
            let (path, contacts) = (self.peers_file.clone(), self.remembered.clone());
            self.saving = Some(tokio::task::spawn_blocking(move || {
                if let Err(error) = remembered::save(&path, &contacts.into_iter().collect()) {
                    tracing::warn!(path = %path.display(), %error, "cannot remember the office's peers");
                }
            }));
        }
    }
}
