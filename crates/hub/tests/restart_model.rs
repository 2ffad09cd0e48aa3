//! Model-checks the restart rule: Raft with disks that go back in time, around the shipped
//! [`Survey`] and [`Floor`]. Each scenario is searched exhaustively within its bounds.
//!
//! A request and its answer are one step. Messages that outlive their sender's memory are still
//! covered, because a candidate keeps the votes it was given and a leader the acknowledgements.

use std::collections::BTreeSet;

use rushes_hub::replica::restart_rule::{Electorate, Floor, SURVEY_ROUNDS, Survey, Testimony};
use stateright::{Checker, HasDiscoveries, Model, Property};

const MAX_REPLICAS: usize = 5;
const SAFE: &str = "no two leaders commit different entries at one index";
const RESUMES: &str = "after every allowed restart, all are back and a new leader commits";

/// A set of replicas, one bit each.
type Set = u8;
/// Term and candidate, ordered as in openraft.
type Vote = (u8, u8);
/// The leader's vote, and the length of the log up to the entry.
type LogId = (Vote, u8);

fn set(replicas: &[usize]) -> Set {
    replicas.iter().map(|replica| 1 << replica).sum()
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..MAX_REPLICAS).filter(move |replica| set & (1 << replica) != 0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct LogEntry {
    leader: Vote,
    /// The old and new voters. They differ while a change is under way.
    voters: Option<[Set; 2]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate { votes: Set },
    Leader { matched: [u8; MAX_REPLICAS] },
    Surveying(Box<Survey<Vote, LogId>>),
    AwaitingCommit { leader: Vote, length: u8 },
    AwaitingHeartbeats { leader: Vote, confirmed: Set },
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    vote: Vote,
    log: Vec<LogEntry>,
    /// Followers track it only as far as memberships, which is all that the rule reads.
    committed: u8,
    floor: Floor<Vote, LogId>,
    role: Role,
}

impl Replica {
    fn last_log_id(&self) -> Option<LogId> {
        self.log.last().map(|entry| (entry.leader, self.log.len() as u8))
    }

    fn memberships(&self) -> impl DoubleEndedIterator<Item = (LogId, [Set; 2])> {
        let entries = self.log.iter().enumerate();
        entries.filter_map(|(index, entry)| Some(((entry.leader, index as u8 + 1), entry.voters?)))
    }

    fn voters(&self) -> [Set; 2] {
        self.memberships().next_back().expect("the first entry is a membership").1
    }

    fn is_majority(&self, replicas: Set) -> bool {
        self.voters()
            .iter()
            .all(|voters| 2 * (voters & replicas).count_ones() > voters.count_ones())
    }

    fn runs_raft(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate { .. } | Role::Leader { .. })
    }

    fn leads_as(&self, vote: Vote) -> bool {
        self.vote == vote && matches!(self.role, Role::Leader { .. })
    }

    fn follow(&mut self, vote: Vote) {
        (self.vote, self.role) = (vote, Role::Follower);
    }

    fn rejoin(&mut self, mut floor: Floor<Vote, LogId>) {
        floor.raise(Some(self.vote), None);
        self.follow(floor.vote.expect("raised above"));
        self.floor.last_log_id = floor.last_log_id;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Hub {
    replicas: Vec<Replica>,
    committed: Vec<LogEntry>,
    elected: BTreeSet<Vote>,
    is_broken: bool,
    elections_left: u8,
    writes_left: u8,
    may_restart: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign(usize),
    Grant { voter: usize, candidate: usize },
    Append { leader: usize, voters: Option<[Set; 2]> },
    Replicate { leader: usize, follower: usize },
    Restart(usize),
    RestartFromOldDisk { replica: usize, length: usize },
    Lose(usize),
    Hear { replica: usize, witness: usize },
    AskLeader { replica: usize, leader: usize },
    Confirm { replica: usize, follower: usize },
    Admit(usize),
}

/// The shipped rule, and weaker ones that the check must catch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Shipped,
    TrustTheDisk,
    ConfirmLeaderByHeartbeats,
    SurveyOnce,
    RemovedReplicasStand,
}

/// Replica 0 leads at first. Each of `restarts` restarts at most once, at any moment.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    rule: Rule,
    replicas: usize,
    voters: Set,
    next_voters: Option<Set>,
    restarts: Set,
    old_disks: Set,
    /// May vanish for good, and be declared lost by a replacement or the operator.
    lost: Set,
    candidates: Set,
    elections: u8,
    writes: u8,
    asks_leader: bool,
    surveys: Answers,
}

/// The orders in which a survey's answers may come. Any order is too many for the larger hubs.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Answers {
    Never,
    HighestIdFirst,
    InAnyOrder,
}

impl Hub {
    fn testimony(&self, witness: usize) -> Testimony<Vote, LogId> {
        let replica = &self.replicas[witness];
        let electorates = replica.memberships().map(|(log_id, [old, new])| Electorate {
            log_id,
            voters: members(old | new).map(|voter| voter as u64).collect(),
            is_committed: log_id.1 <= replica.committed,
        });
        let lost = self.replicas.iter().zip(0..).filter(|(replica, _)| replica.role == Role::Lost);
        Testimony {
            vote: Some(replica.vote),
            last_log_id: replica.last_log_id(),
            electorates: electorates.collect(),
            lost: lost.map(|(_, id)| id).collect(),
        }
    }

    fn append(&mut self, leader: usize, voters: Option<[Set; 2]>) {
        let replica = &mut self.replicas[leader];
        replica.log.push(LogEntry { leader: replica.vote, voters });
        self.acknowledge(leader, leader);
    }

    /// The leader keeps counting an acknowledgement that its sender has forgotten.
    fn acknowledge(&mut self, leader: usize, follower: usize) {
        let replica = &mut self.replicas[leader];
        let Role::Leader { matched } = &mut replica.role else { return };
        matched[follower] = replica.log.len() as u8;
        let matched = *matched;
        let holders =
            |length| members(Set::MAX).filter(|&id| matched[id] >= length).map(|id| 1 << id).sum();
        let commit = (replica.committed + 1..=replica.log.len() as u8).rev().find(|&length| {
            replica.log[length as usize - 1].leader == replica.vote
                && replica.is_majority(holders(length))
        });
        let Some(length) = commit else { return };
        replica.committed = length;
        let log = &replica.log[..length as usize];
        self.is_broken |= log.iter().zip(&self.committed).any(|(new, old)| new != old);
        if log.len() > self.committed.len() {
            self.committed = log.to_vec();
        }
    }

    fn count_vote(&mut self, candidate: usize, voter: usize) {
        let replica = &mut self.replicas[candidate];
        let Role::Candidate { votes } = replica.role else { return };
        replica.role = Role::Candidate { votes: votes | 1 << voter };
        if replica.is_majority(votes | 1 << voter) {
            replica.role = Role::Leader { matched: [0; MAX_REPLICAS] };
            self.is_broken |= !self.elected.insert(replica.vote);
            self.append(candidate, None);
        }
    }

    fn restart(&mut self, id: usize, rule: Rule) {
        self.may_restart &= !(1 << id);
        let rounds = if rule == Rule::SurveyOnce { 1 } else { SURVEY_ROUNDS };
        self.replicas[id].role = match rule {
            Rule::TrustTheDisk => Role::Follower,
            _ => Role::Surveying(Box::new(Survey::new(id as u64, &self.testimony(id), rounds))),
        };
    }
}

impl Scenario {
    fn leader_steps(&self, hub: &Hub, leader: usize, steps: &mut Vec<Step>) {
        let replica = &hub.replicas[leader];
        steps.extend((0..self.replicas).map(|follower| Step::Replicate { leader, follower }));
        if hub.writes_left > 0 {
            steps.push(Step::Append { leader, voters: None });
        }
        let ([old, new], Some(goal)) = (replica.voters(), self.next_voters) else { return };
        let is_settled = replica.memberships().all(|((_, length), _)| length <= replica.committed)
            && replica.log[replica.committed as usize - 1].leader == replica.vote;
        if is_settled && old != goal {
            steps.push(Step::Append { leader, voters: Some([new, goal]) });
        }
    }

    fn may_stand(&self, hub: &Hub, id: usize) -> bool {
        let replica = &hub.replicas[id];
        let is_voter = replica.voters().iter().any(|voters| voters & (1 << id) != 0);
        self.candidates & (1 << id) != 0
            && hub.elections_left > 0
            && replica.runs_raft()
            && replica.floor.allows_candidate(replica.last_log_id())
            && (is_voter || self.rule == Rule::RemovedReplicasStand && self.voters & (1 << id) != 0)
    }

    /// Steps of a replica that has restarted and is not back in Raft yet.
    fn waiting_step(&self, hub: &mut Hub, step: Step) -> Option<()> {
        match step {
            Step::Hear { replica, witness } => {
                (hub.replicas[witness].role != Role::Lost).then_some(())?;
                let testimony = hub.testimony(witness);
                let Role::Surveying(survey) = &mut hub.replicas[replica].role else { return None };
                survey.hear(witness as u64, &testimony);
                if let Some(floor) = survey.end_round() {
                    hub.replicas[replica].rejoin(floor);
                }
            }
            Step::AskLeader { replica, leader: id } => {
                let leader = hub.replicas[id].vote;
                hub.replicas[id].leads_as(leader).then_some(())?;
                hub.replicas[replica].role = if self.rule == Rule::ConfirmLeaderByHeartbeats {
                    Role::AwaitingHeartbeats { leader, confirmed: 1 << id }
                } else {
                    hub.append(id, None);
                    Role::AwaitingCommit { leader, length: hub.replicas[id].log.len() as u8 }
                };
            }
            Step::Confirm { replica, follower } => {
                let Replica { vote, .. } = hub.replicas[follower];
                hub.replicas[follower].runs_raft().then_some(())?;
                let Role::AwaitingHeartbeats { leader, confirmed } =
                    &mut hub.replicas[replica].role
                else {
                    return None;
                };
                (vote == *leader).then(|| *confirmed |= 1 << follower)?;
            }
            Step::Admit(replica) => {
                let leader = |vote: Vote| {
                    Some(&hub.replicas[vote.1 as usize]).filter(|it| it.leads_as(vote))
                };
                let (vote, last_log_id) = match hub.replicas[replica].role {
                    Role::AwaitingCommit { leader: vote, length }
                        if leader(vote)?.committed >= length =>
                    {
                        (vote, Some((vote, length)))
                    }
                    Role::AwaitingHeartbeats { leader: vote, confirmed }
                        if leader(vote)?.is_majority(confirmed) =>
                    {
                        (vote, leader(vote)?.last_log_id())
                    }
                    _ => return None,
                };
                hub.replicas[replica].rejoin(Floor { vote: Some(vote), last_log_id });
            }
            _ => unreachable!("Raft's own steps are taken in next_state"),
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = Hub;
    type Action = Step;

    fn init_states(&self) -> Vec<Hub> {
        let vote = (1, 0);
        let log = vec![LogEntry { leader: vote, voters: Some([self.voters; 2]) }];
        let floor = Floor { vote: None, last_log_id: None };
        let follower =
            Replica { vote, log: log.clone(), committed: 1, floor, role: Role::Follower };
        let mut replicas = vec![follower; self.replicas];
        replicas[0].role = Role::Leader { matched: [1; MAX_REPLICAS] };
        vec![Hub {
            replicas,
            committed: log,
            elected: [vote].into(),
            is_broken: false,
            elections_left: self.elections,
            writes_left: self.writes,
            may_restart: self.restarts | self.old_disks,
        }]
    }

    fn actions(&self, hub: &Hub, steps: &mut Vec<Step>) {
        for (id, replica) in hub.replicas.iter().enumerate() {
            let others = (0..self.replicas).filter(|&other| other != id);
            match replica.role {
                Role::Lost => continue,
                Role::Follower => {}
                Role::Candidate { .. } => {
                    steps.extend(others.map(|voter| Step::Grant { voter, candidate: id }))
                }
                Role::Leader { .. } => self.leader_steps(hub, id, steps),
                Role::Surveying(ref survey) => others.for_each(|other| {
                    let answers = match self.surveys {
                        Answers::Never => false,
                        Answers::HighestIdFirst => survey.missing().last() == Some(&(other as u64)),
                        Answers::InAnyOrder => true,
                    };
                    steps.extend(answers.then_some(Step::Hear { replica: id, witness: other }));
                    steps.extend(
                        self.asks_leader.then_some(Step::AskLeader { replica: id, leader: other }),
                    );
                }),
                Role::AwaitingCommit { .. } => steps.push(Step::Admit(id)),
                Role::AwaitingHeartbeats { .. } => {
                    steps.extend(others.map(|follower| Step::Confirm { replica: id, follower }));
                    steps.push(Step::Admit(id));
                }
            }
            steps.extend(self.may_stand(hub, id).then_some(Step::Campaign(id)));
            steps.extend((self.lost & (1 << id) != 0).then_some(Step::Lose(id)));
            steps.extend((hub.may_restart & (1 << id) != 0).then_some(Step::Restart(id)));
            if hub.may_restart & self.old_disks & (1 << id) != 0 {
                steps.extend(
                    (1..=replica.log.len())
                        .map(|length| Step::RestartFromOldDisk { replica: id, length }),
                );
            }
        }
    }

    fn next_state(&self, before: &Hub, step: Step) -> Option<Hub> {
        let mut hub = before.clone();
        match step {
            Step::Campaign(id) => {
                hub.elections_left -= 1;
                let replica = &mut hub.replicas[id];
                (replica.vote, replica.role) =
                    ((replica.vote.0 + 1, id as u8), Role::Candidate { votes: 0 });
                hub.count_vote(id, id);
            }
            Step::Grant { voter, candidate } => {
                let (asking, replica) = (&before.replicas[candidate], &mut hub.replicas[voter]);
                let grants = replica.runs_raft()
                    && asking.vote >= replica.vote
                    && asking.last_log_id() >= replica.last_log_id()
                    && replica.floor.allows_candidate(asking.last_log_id());
                grants.then(|| replica.follow(asking.vote))?;
                hub.count_vote(candidate, voter);
            }
            Step::Append { leader, voters } => {
                hub.writes_left -= u8::from(voters.is_none());
                hub.append(leader, voters);
            }
            Step::Replicate { leader, follower } => {
                let (sender, replica) = (&before.replicas[leader], &mut hub.replicas[follower]);
                let follows =
                    leader != follower && replica.runs_raft() && sender.vote >= replica.vote;
                follows.then(|| replica.follow(sender.vote))?;
                replica.log.clone_from(&sender.log);
                let lengths = sender.memberships().map(|((_, length), _)| length);
                replica.committed = lengths.filter(|&length| length <= sender.committed).max()?;
                hub.acknowledge(leader, follower);
            }
            Step::Restart(id) => hub.restart(id, self.rule),
            Step::RestartFromOldDisk { replica: id, length } => {
                let replica = &mut hub.replicas[id];
                replica.log.truncate(length);
                replica.vote = replica.log[length - 1].leader;
                replica.committed = replica.committed.min(length as u8);
                hub.restart(id, self.rule);
            }
            Step::Lose(id) => hub.replicas[id].role = Role::Lost,
            _ => self.waiting_step(&mut hub, step)?,
        }
        for replica in &mut hub.replicas {
            if replica.floor.allows_candidate(replica.last_log_id()) {
                replica.floor.last_log_id = None;
            }
        }
        Some(hub)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let resumes = |_: &Self, hub: &Hub| {
            hub.may_restart == 0
                && hub
                    .replicas
                    .iter()
                    .all(|replica| replica.runs_raft() || replica.role == Role::Lost)
                && hub.committed.last().is_some_and(|entry| entry.leader.0 > 1)
        };
        vec![
            Property::always(SAFE, |_, hub: &Hub| !hub.is_broken),
            Property::sometimes(RESUMES, resumes),
        ]
    }
}

fn search(scenario: Scenario) -> impl Checker<Scenario> {
    let checker =
        scenario.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{:?}: {} states", scenario.rule, checker.unique_state_count());
    checker
}

fn assert_holds(scenario: Scenario) {
    search(scenario).assert_properties();
}

fn assert_holds_but_not_under(weaker: Rule, scenario: Scenario) {
    assert_holds(scenario);
    let steps =
        search(Scenario { rule: weaker, ..scenario }).assert_any_discovery(SAFE).into_actions();
    println!("{weaker:?} loses a committed entry: {steps:?}");
}

fn three() -> Scenario {
    Scenario {
        rule: Rule::Shipped,
        replicas: 3,
        voters: set(&[0, 1, 2]),
        next_voters: None,
        restarts: 0,
        old_disks: set(&[1]),
        lost: 0,
        candidates: Set::MAX,
        elections: 2,
        writes: 1,
        asks_leader: true,
        surveys: Answers::InAnyOrder,
    }
}

fn five() -> Scenario {
    Scenario { replicas: 5, voters: set(&[0, 1, 2, 3, 4]), elections: 1, ..three() }
}

fn replacing() -> Scenario {
    let next_voters = Some(set(&[0, 1, 3]));
    Scenario {
        replicas: 4,
        next_voters,
        elections: 1,
        writes: 0,
        surveys: Answers::HighestIdFirst,
        ..three()
    }
}

#[test]
fn three_replicas_survive_a_followers_old_disk() {
    assert_holds_but_not_under(Rule::TrustTheDisk, three());
}

#[test]
fn three_replicas_survive_the_leaders_old_disk() {
    assert_holds_but_not_under(Rule::TrustTheDisk, Scenario { old_disks: set(&[0]), ..three() });
}

#[test]
fn three_replicas_survive_a_power_cut_with_one_old_disk() {
    for old_disk in 0..3 {
        assert_holds(Scenario {
            restarts: set(&[0, 1, 2]),
            old_disks: set(&[old_disk]),
            elections: 1,
            ..three()
        });
    }
}

#[test]
fn three_replicas_survive_a_power_cut_with_one_declared_lost() {
    for (lost, restarts) in [(0, [1, 2]), (1, [0, 2])] {
        assert_holds(Scenario {
            restarts: set(&restarts),
            old_disks: 0,
            lost: set(&[lost]),
            ..three()
        });
    }
}

#[test]
fn five_replicas_need_the_leader_to_commit_an_entry() {
    assert_holds_but_not_under(Rule::ConfirmLeaderByHeartbeats, five());
}

#[test]
fn five_replicas_with_two_old_disks_need_two_rounds() {
    let scenario = Scenario {
        old_disks: set(&[0, 1]),
        candidates: set(&[4]),
        asks_leader: false,
        surveys: Answers::HighestIdFirst,
        ..five()
    };
    assert_holds_but_not_under(Rule::SurveyOnce, scenario);
}

#[test]
fn five_replicas_survive_two_old_disks_through_the_leader() {
    assert_holds(Scenario { old_disks: set(&[1, 2]), surveys: Answers::Never, ..five() });
}

#[test]
fn five_replicas_survive_two_old_disks_that_return_by_different_paths() {
    let surveys = Answers::HighestIdFirst;
    assert_holds(Scenario {
        old_disks: set(&[1, 2]),
        candidates: set(&[4]),
        writes: 0,
        surveys,
        ..five()
    });
}

#[test]
fn replacing_a_replica_survives_an_old_disk() {
    for old_disk in 0..4 {
        assert_holds(Scenario { old_disks: set(&[old_disk]), ..replacing() });
    }
}

#[test]
fn a_removed_replica_must_not_stand() {
    assert_holds_but_not_under(Rule::RemovedReplicasStand, Scenario { writes: 1, ..replacing() });
}

#[test]
fn growing_from_three_to_five_survives_an_old_disk() {
    assert_holds(Scenario {
        voters: set(&[0, 1, 2]),
        next_voters: Some(set(&[0, 1, 2, 3, 4])),
        writes: 0,
        surveys: Answers::HighestIdFirst,
        ..five()
    });
}
