//! Asks the shards' replicas for their own status. That needs no quorum, so it can explain why a
//! shard has lost one.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::future::join_all;
use kiln_client::Client;
use kiln_consensus::{MemberStatus, OperatorError, ReplicaRole, ReplicaStatus};
use kiln_net::NetError;
use kiln_types::{NodeId, ShardId};
use serde_json::{Value, json};
use tokio::time::timeout;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// The answers of the nodes that have, or should have, replicas.
#[derive(Default)]
pub struct ReplicaSurvey {
    shard_count: u16,
    replicas: BTreeMap<(ShardId, NodeId), ReplicaStatus>,
    /// The addresses that answered, each with its node if that has any replica.
    answered: BTreeMap<SocketAddr, Option<NodeId>>,
    /// The addresses of nodes that have restarted, and do not admit this user yet.
    starting: BTreeSet<SocketAddr>,
    /// The addresses where a process listens, and did not answer in time.
    slow: BTreeSet<SocketAddr>,
    /// Why nodes did not let this client in.
    refusals: Vec<NetError>,
    names: BTreeMap<NodeId, String>,
}

/// One of a shard's members, and its answer to the status request.
pub struct ShardMember<'a> {
    pub node: NodeId,
    pub address: SocketAddr,
    pub name: Option<&'a str>,
    pub is_voter: bool,
    /// Whether an unfinished change of voters adds one on its node.
    pub is_joining: bool,
    /// Whether that change removes one there. It does both if the node has lost its replica.
    pub is_leaving: bool,
    pub answer: ReplicaAnswer<'a>,
    /// What the shard's leader says of it, if there is a leader.
    pub seen_by_leader: Option<&'a MemberStatus>,
    /// Whether it reaches no other replica, although some other one is running.
    pub is_cut_off: bool,
}

#[derive(Clone, Copy)]
pub enum ReplicaAnswer<'a> {
    Silent,
    /// Its machine accepts the connection, so its process is running. That is overloaded or paused.
    Slow,
    /// The node is up, but has no replica of the shard. It has lost its disk.
    Missing,
    /// The node has restarted, and tells only operators more until shard 0 has a leader.
    Starting,
    Replica(&'a ReplicaStatus),
}

impl ShardMember<'_> {
    /// Its node's name or, if that is not known, its address. Commands accept either.
    pub fn label(&self) -> String {
        self.name.map_or_else(|| self.address.to_string(), String::from)
    }

    pub fn can_vote(&self) -> bool {
        !self.is_cut_off && matches!(self.role(), Some(ReplicaRole::Leader | ReplicaRole::Voter))
    }

    /// Whether it can vote, or is a newcomer that counts before it has heard that it is a voter.
    pub fn counts_in_quorum(&self) -> bool {
        let is_newcomer = self.is_joining && self.role() == Some(ReplicaRole::Learner);
        self.can_vote() || (is_newcomer && !self.is_cut_off)
    }

    /// Whether it counts towards a quorum, or would once it is forced to.
    pub fn has_survived(&self) -> bool {
        self.counts_in_quorum() || self.is_waiting()
    }

    /// Whether it has a log, but cannot vote by itself.
    pub fn is_waiting(&self) -> bool {
        matches!(self.role(), Some(ReplicaRole::Recovering | ReplicaRole::Shelved))
    }

    /// Whether its node had a voter before any change of voters that is unfinished.
    pub fn was_voter(&self) -> bool {
        self.is_voter && (self.is_leaving || !self.is_joining)
    }

    /// Whether its node has a voter once that change has finished.
    pub fn stays(&self) -> bool {
        self.is_voter && (self.is_joining || !self.is_leaving)
    }

    fn is_held(&self) -> bool {
        matches!(self.answer, ReplicaAnswer::Replica(it) if it.awaits_second_domain())
    }

    pub fn role(&self) -> Option<ReplicaRole> {
        match self.answer {
            ReplicaAnswer::Replica(replica) => Some(replica.role),
            ReplicaAnswer::Starting => Some(ReplicaRole::Recovering),
            ReplicaAnswer::Silent | ReplicaAnswer::Slow | ReplicaAnswer::Missing => None,
        }
    }

    /// The member's problem, if it has one that makes it unsafe for the shard to lose another node.
    pub fn problem(&self) -> Option<&str> {
        match self.answer {
            ReplicaAnswer::Silent => Some("it does not answer"),
            ReplicaAnswer::Slow => Some("it does not answer in time, although its node is running"),
            ReplicaAnswer::Starting => Some("its node has restarted, and waits for shard 0"),
            ReplicaAnswer::Missing => Some("its node is up, but no longer has it"),
            ReplicaAnswer::Replica(replica) => replica.reason_to_wait().or_else(|| {
                let is_unheard = self.seen_by_leader.is_some_and(|it| !it.is_in_touch());
                is_unheard.then_some("its leader does not hear from it")
            }),
        }
    }

    fn to_json(&self) -> Value {
        let role = match self.answer {
            ReplicaAnswer::Silent => "silent".into(),
            ReplicaAnswer::Slow => "slow".into(),
            ReplicaAnswer::Starting => "recovering".into(),
            ReplicaAnswer::Missing => "missing".into(),
            ReplicaAnswer::Replica(replica) => format!("{:?}", replica.role).to_lowercase(),
        };
        json!({ "node": self.name, "address": self.address, "role": role, "trouble": self.problem() })
    }
}

impl ReplicaSurvey {
    /// Asks the contacts and the known leaders, and then the other replicas that they name.
    pub async fn take(client: &Client) -> Self {
        let leaders = client.leaders();
        let known =
            ShardId::all(leaders.shard_count()).filter_map(|shard| *leaders.watch(shard).borrow());
        let mut unasked: BTreeSet<_> =
            known.map(|leader| leader.address).chain(client.contacts().iter().copied()).collect();
        let mut survey = Self { shard_count: leaders.shard_count(), ..Self::default() };
        let mut asked = BTreeSet::new();
        while !unasked.is_empty() {
            survey.ask(client, &unasked).await;
            asked.append(&mut unasked);
            let named = survey.replicas.values().flat_map(|replica| &replica.members);
            unasked.extend(named.map(|it| it.address).filter(|it| !asked.contains(it)));
        }
        survey.drop_earlier_generations();
        survey
    }

    /// A replica that a forced recovery has left behind is as good as lost, whatever it believes.
    fn drop_earlier_generations(&mut self) {
        for shard in self.shards() {
            let heard = self.replicas.values().filter(|it| it.shard == shard);
            let latest = heard.map(|it| it.generation).max();
            let is_earlier =
                |it: &ReplicaStatus| !it.members.is_empty() && Some(it.generation) < latest;
            self.replicas.retain(|_, it| it.shard != shard || !is_earlier(it));
        }
    }

    /// Adds node names to label the replicas with. A replica knows its peers only by id and
    /// address.
    pub fn with_names<'a>(mut self, names: impl IntoIterator<Item = &'a String>) -> Self {
        self.names.extend(names.into_iter().map(|name| (NodeId::from_name(name), name.clone())));
        self
    }

    async fn ask(&mut self, client: &Client, nodes: &BTreeSet<SocketAddr>) {
        let ask = async |&address| {
            let network = client.leaders().network();
            let answer = timeout(ASK_TIMEOUT, kiln_consensus::status_at(network, address)).await;
            // The port of a node that has died refuses at once.
            let is_slow = match answer {
                Ok(Ok(_)) => false,
                Ok(Err(_)) => network.is_busy(address),
                Err(_) => !network.is_out_of_reach(address).await,
            };
            (address, answer, is_slow)
        };
        for (address, answer, is_slow) in join_all(nodes.iter().map(ask)).await {
            self.slow.extend(is_slow.then_some(address));
            let Ok(answer) = answer else { continue };
            match answer {
                Ok(replicas) => {
                    self.answered.insert(address, replicas.first().map(|it| it.node));
                    self.replicas.extend(replicas.into_iter().map(|it| ((it.shard, it.node), it)));
                }
                Err(OperatorError::Starting(_)) => _ = self.starting.insert(address),
                Err(OperatorError::TurnedAway { reason, .. }) => self.refusals.push(reason),
                Err(_) => {}
            }
        }
    }

    /// Whether replicas may seem to be away only because this client was not let in. A node of
    /// another version than those that answered really is of no use to them.
    pub fn was_turned_away(&self) -> bool {
        let is_this_sides =
            |it| !matches!(it, &NetError::Version { .. }) || self.answered.is_empty();
        self.refusals.iter().any(is_this_sides)
    }

    /// Whether some node is running, but would not tell this user about its replicas.
    pub fn has_starting_nodes(&self) -> bool {
        !self.starting.is_empty()
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        ShardId::all(self.shard_count)
    }

    /// The members of `shard` that lack some of what its leader had applied in the `earlier` survey.
    /// One on a slow link may answer every heartbeat, and still be of no use to a quorum.
    pub fn behind(&self, earlier: &Self, shard: ShardId) -> Vec<String> {
        let goal = earlier.leader(shard).and_then(|it| it.members_as_of);
        let has_caught_up = |member: &ShardMember| {
            self.replicas.get(&(shard, member.node)).is_some_and(|it| it.members_as_of >= goal)
        };
        let behind = earlier.members(shard).into_iter().filter(|it| !has_caught_up(it));
        behind.map(|it| format!("shard {shard}, replica on {}: it is behind", it.label())).collect()
    }

    /// The members of `shard`, in order of address. A leader's list is trusted over the others', and
    /// then the newest: a replica that was replaced while it was away still lists those of its day.
    pub fn members(&self, shard: ShardId) -> Vec<ShardMember<'_>> {
        let heard = self.replicas.values().filter(|replica| replica.shard == shard);
        let latest = heard.clone().filter_map(|it| it.members_as_of).max();
        let newest = heard.filter(|it| it.members_as_of == latest);
        let lists = self.leader(shard).map_or_else(|| newest.collect(), |leader| vec![leader]);
        let mut listed = Vec::from_iter(lists.into_iter().flat_map(|replica| &replica.members));
        // A node may have both a lost voter and the learner that is to replace it. The last one counts.
        listed.sort_by_key(|member| member.voter);
        let by_node = BTreeMap::from_iter(listed.iter().map(|&member| (member.node, member)));
        let running_count =
            by_node.keys().filter(|&&it| self.replicas.contains_key(&(shard, it))).count();
        let describe = |member @ &MemberStatus { node, address: logged, voter, .. }| {
            let answered_at = self.answered.iter().find(|&(_, &it)| it == Some(node));
            let address = answered_at.map_or(logged, |(&address, _)| address);
            let replica = self.replicas.get(&(shard, node));
            ShardMember {
                node,
                address,
                seen_by_leader: self.leader(shard).and(Some(member)),
                is_cut_off: running_count > 1 && replica.is_some_and(|it| it.is_alone),
                name: self.names.get(&node).map(String::as_str),
                is_voter: voter,
                is_joining: listed.iter().any(|it| it.node == node && it.is_joining),
                is_leaving: listed.iter().any(|it| it.node == node && it.is_leaving),
                answer: match (replica, self.answered.get(&address)) {
                    (Some(replica), _) => ReplicaAnswer::Replica(replica),
                    (None, Some(there)) if there.is_none_or(|it| it == node) => {
                        ReplicaAnswer::Missing
                    }
                    _ if self.starting.contains(&address) => ReplicaAnswer::Starting,
                    _ if self.slow.contains(&address) => ReplicaAnswer::Slow,
                    _ => ReplicaAnswer::Silent,
                },
            }
        };
        let mut members = Vec::from_iter(by_node.into_values().map(describe));
        members.sort_by_key(|member| member.address);
        members
    }

    pub fn members_json(&self, shard: ShardId) -> Value {
        self.members(shard).iter().map(ShardMember::to_json).collect()
    }

    /// How many replicas `shard` keeps, or at least keeps if one is being replaced.
    pub fn voter_count(&self, shard: ShardId) -> usize {
        self.leader(shard).map_or(0, |leader| {
            let voters = || leader.members.iter().filter(|member| member.voter);
            let old_count = voters().filter(|it| !it.is_joining).count();
            old_count.min(voters().filter(|it| !it.is_leaving).count())
        })
    }

    /// The same, less the replicas that the shard would give up for want of a node.
    pub fn least_voter_count(&self, shard: ShardId) -> usize {
        self.leader(shard).map_or(0, |it| it.least_voter_count).min(self.voter_count(shard))
    }

    pub fn able_to_vote(&self, shard: ShardId) -> usize {
        self.members(shard).iter().filter(|member| member.can_vote()).count()
    }

    /// False only if the leader of `shard` says that none of `nodes` is a member.
    pub fn may_have_replica_on(&self, shard: ShardId, nodes: &[NodeId]) -> bool {
        self.leader(shard).is_none_or(|it| it.members.iter().any(|it| nodes.contains(&it.node)))
    }

    /// A leader that is cut off calls itself one for ever, so it must have a quorum and the latest term.
    pub fn leader(&self, shard: ShardId) -> Option<&ReplicaStatus> {
        let mut heard = self.replicas.values().filter(|it| it.shard == shard);
        let term = heard.clone().map(|it| it.term).max()?;
        heard.find(|it| it.role == ReplicaRole::Leader && it.term == term && it.trouble.is_none())
    }

    /// A sentence for each shard that commits nothing, since one rack or machine has most of its voters.
    pub fn held_shards(&self) -> Vec<String> {
        let describe = |leader: &ReplicaStatus| {
            let members = self.members(leader.shard);
            let left = members.iter().filter(|it| it.has_survived()).map(ShardMember::label);
            format!(
                "shard {} has STOPPED: {}. It moves them as soon as a node elsewhere can take one. If the other \
                 nodes will never return, an operator can run `kiln cluster force-recover {}`.",
                leader.shard,
                leader.trouble.as_deref().unwrap_or_default(),
                Vec::from_iter(left).join(" "),
            )
        };
        self.replicas.values().filter(|it| it.awaits_second_domain()).map(describe).collect()
    }

    /// A sentence for each shard that would lose its quorum with one machine, where `machine_of`
    /// gives each node's.
    pub fn fragile_shards<'a>(
        &self,
        machine_of: impl Fn(NodeId) -> Option<&'a str>,
    ) -> Vec<String> {
        let describe = |shard| {
            let mut counts = BTreeMap::<_, usize>::new();
            for voter in self.leader(shard)?.members.iter().filter(|it| it.voter) {
                *counts.entry(machine_of(voter.node)?).or_default() += 1;
            }
            let total: usize = counts.values().sum();
            let (machine, most) = counts.into_iter().max_by_key(|&(_, count)| count)?;
            (2 * most >= total).then(|| {
                format!("shard {shard} would stop without {machine}, which has {most} of its {total} replicas")
            })
        };
        self.shards().filter_map(describe).collect()
    }

    /// A sentence for each replica that could not vote now. A shard with no such replica can safely
    /// lose a node.
    pub fn problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        for shard in self.shards() {
            let members = self.members(shard);
            if members.is_empty() {
                problems.push(format!("shard {shard}: no node in reach knows its replicas"));
            } else if self.leader(shard).is_none() && !members.iter().any(ShardMember::is_held) {
                problems.push(format!("shard {shard}: no replica in reach leads it"));
            }
            problems.extend(members.iter().filter_map(|member| {
                let ShardMember { address, name, .. } = member;
                let node =
                    name.map_or(format!("at {address}"), |it| format!("on {it} ({address})"));
                Some(format!("shard {shard}, replica {node}: {}", member.problem()?))
            }));
        }
        problems
    }
}

#[test]
fn a_replica_that_was_replaced_long_ago_does_not_add_its_members() {
    let mut survey = ReplicaSurvey::default();
    for (name, members, index) in [("c", "abc", 10), ("d", "def", 90), ("e", "def", 80)] {
        let member = |letter: char| {
            let address = ([10, 0, 0, letter as u8], 1).into();
            let node = NodeId::from_name(&letter.to_string());
            MemberStatus {
                node,
                address,
                voter: true,
                is_joining: false,
                is_leaving: false,
                silence: None,
            }
        };
        let status = ReplicaStatus {
            shard: ShardId(0),
            node: NodeId::from_name(name),
            role: ReplicaRole::Recovering,
            term: 0,
            leader: None,
            members: members.chars().map(member).collect(),
            members_as_of: Some((1, index)),
            is_changing_members: false,
            generation: 0,
            least_voter_count: 3,
            is_alone: false,
            trouble: None,
        };
        survey.replicas.insert((status.shard, status.node), status);
    }
    let members = Vec::from_iter(survey.members(ShardId(0)).iter().map(|it| it.node));
    assert_eq!(members, ["d", "e", "f"].map(NodeId::from_name));
}

#[test]
fn a_shard_of_three_needs_three_nodes_at_each_step_of_replacing_a_replica() {
    let member = |name: &str, voter, is_joining, is_leaving| {
        let (node, address) = (NodeId::from_name(name), SocketAddr::from(([127, 0, 0, 1], 1)));
        MemberStatus { node, address, voter, is_joining, is_leaving, silence: None }
    };
    let voter = |name| member(name, true, false, false);
    let learning = vec![voter("c"), member("d", false, false, false)];
    let joint = vec![member("c", true, false, true), member("d", true, true, false)];
    for others in [learning, joint, vec![voter("d")]] {
        let status = ReplicaStatus {
            shard: ShardId(0),
            node: NodeId::from_name("a"),
            role: ReplicaRole::Leader,
            term: 1,
            leader: None,
            members: [vec![voter("a"), voter("b")], others].concat(),
            members_as_of: None,
            is_changing_members: true,
            generation: 0,
            least_voter_count: 3,
            is_alone: false,
            trouble: None,
        };
        let replicas = [((status.shard, status.node), status)].into();
        let survey = ReplicaSurvey { replicas, ..ReplicaSurvey::default() };
        assert_eq!(survey.least_voter_count(ShardId(0)), 3);
    }
}

#[test]
fn a_replica_is_behind_until_it_has_what_its_leader_had() {
    let survey = |indexes: [u64; 2]| {
        let member = |name: &str| {
            let (node, address) = (NodeId::from_name(name), SocketAddr::from(([127, 0, 0, 1], 1)));
            let silence = Some(Duration::ZERO);
            let (voter, is_joining, is_leaving) = (true, false, false);
            MemberStatus { node, address, voter, is_joining, is_leaving, silence }
        };
        let roles = [("a", ReplicaRole::Leader), ("b", ReplicaRole::Voter)];
        let replicas = roles.into_iter().zip(indexes).map(|((name, role), index)| {
            let status = ReplicaStatus {
                shard: ShardId(0),
                node: NodeId::from_name(name),
                role,
                term: 1,
                leader: None,
                members: vec![member("a"), member("b")],
                members_as_of: Some((1, index)),
                is_changing_members: false,
                generation: 0,
                least_voter_count: 3,
                is_alone: false,
                trouble: None,
            };
            ((status.shard, status.node), status)
        });
        ReplicaSurvey { replicas: replicas.collect(), ..ReplicaSurvey::default() }
    };
    assert_eq!(survey([90, 49]).behind(&survey([50, 10]), ShardId(0)).len(), 1);
    assert_eq!(survey([90, 50]).behind(&survey([50, 10]), ShardId(0)).len(), 0);
}
