//! Which way a node takes to each replica: through which relay, or straight there.
//!
//! No timeout moves a node's circuits. Only a *race* does, in which another way has answered from the replica
//! and the present one has not. That one rule covers a relay that is dead, paused, slow, or cut from either
//! end. And if the replica is at fault, no way wins, so nothing is torn down and nobody dials it.
//!
//! Relays answer probes themselves, from their own trunks to the replica. So a node asks its standby only if its
//! relay is silent or has no answer from the replica, and neither question costs the replica anything for each node.

use std::{collections::BTreeMap, net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Relays,
    circuit::Circuit,
    serve::{Aim, Opening},
    trunk::{Class, Trunk},
};
use crate::NetError;

/// A race counts time in these, so that a stall of this process is blamed on nobody.
const TICK: Duration = Duration::from_millis(100);
/// Each way starts this long after the one before, or as soon as all those have failed.
const HEAD_START_TICKS: u32 = 5;
/// The same for the urgent class, in which nothing queues.
const URGENT_HEAD_START_TICKS: u32 = 2;
/// A relay has this long to show that it is alive.
const ALIVE_WITHIN_TICKS: u32 = 5;
const RACE_TICKS: u32 = 50;
/// A move has both ends send again what was on its way. A slow replica answers on all ways late, and in
/// any order. So a first way whose relay is alive gets this long, and this many times as long as the winner took.
const LIVE_WAY_TICKS: u32 = 10;
const LIVE_WAY_TIMES: u32 = 4;
/// A way that works is left only for one that answers within this.
const PROMPT_TICKS: u32 = 4;
/// A lost rack may silence two or three of a node's relays. More than that means overload.
const PATIENCE_BY_SILENCES: [u32; 6] = [1, 1, 2, 2, 8, 16];
const MAX_WAYS_IN_RACE: usize = 6;
/// A relay that was dead or silent comes last for this long.
const SHUN_FOR: Duration = Duration::from_secs(30);
/// A relay that has heard from a replica for this long, though not its echo, says that it is in reach. That is late
/// enough for a prompt way to win.
pub(super) const BUSY_AFTER: Duration = TICK.saturating_mul(LIVE_WAY_TICKS + HEAD_START_TICKS);
/// A node dials a replica itself once relays have failed to reach it for this long, and the network's slack.
const DIAL_AFTER: Duration = Duration::from_secs(2);
/// Or for this long after the replica has called the node.
const INVITATION_LASTS: Duration = Duration::from_secs(3);

/// A crowd that is still joining keeps a node patient for this long after each sign of delay, and at most so long.
const CROWD_LINGERS: Duration = Duration::from_secs(5);
const LONGEST_CROWDING: Duration = Duration::from_secs(120);

/// A relay's address, or the replica's own for the straight way.
pub(super) type Way = SocketAddr;

#[derive(Default)]
pub(super) struct Ways {
    /// The relays, in this node's order of preference.
    ranking: Vec<SocketAddr>,
    ranked_at: Option<Instant>,
    /// When each relay was last found dead or silent.
    shunned: BTreeMap<SocketAddr, Instant>,
    /// When relays were found silent, since one was last prompt.
    silences: Vec<Instant>,
    /// The way that each replica's circuits take, in each class.
    taken: BTreeMap<(SocketAddr, Class), Way>,
    /// Since when no race to each replica has been won.
    failing: BTreeMap<SocketAddr, Instant>,
    /// When one was last won.
    reached: BTreeMap<SocketAddr, Instant>,
    pub invited: BTreeMap<SocketAddr, Instant>,
    /// When this node was let in with a crowd, and until when that is taken to be joining.
    crowded: Option<(Instant, Instant)>,
}

impl Ways {
    pub fn rank(&mut self, ranking: Vec<SocketAddr>) {
        if ranking != self.ranking {
            (self.ranking, self.ranked_at) = (ranking, Some(Instant::now()));
        }
    }

    pub fn taken(&self, goal: (SocketAddr, Class)) -> Option<Way> {
        self.taken.get(&goal).copied()
    }

    pub fn expect_crowd(&mut self, time: Duration) {
        self.crowded = Some((Instant::now(), Instant::now() + time + CROWD_LINGERS));
    }

    /// Whether every relay is likely to be busy with newcomers, so that leaving one would only burden two.
    pub fn is_crowded(&self) -> bool {
        let now = Instant::now();
        self.crowded.is_some_and(|(since, until)| now < until.min(since + LONGEST_CROWDING))
    }

    /// Something is late, so the crowd has not passed. This does nothing once it has.
    pub fn prolong_crowding(&mut self) {
        let now = Instant::now();
        if let Some((_, until)) = self.crowded.as_mut().filter(|it| now < it.1) {
            *until = (now + CROWD_LINGERS).max(*until);
        }
    }

    pub fn relay_count(&self) -> usize {
        self.ranking.len()
    }

    pub fn has_been_still_for(&self, time: Duration) -> bool {
        self.ranked_at.is_some_and(|at| at.elapsed() >= time)
    }

    /// Whether some circuits take a way that is no relay, or one that has not been preferred for `grace`.
    pub fn is_astray(&self, me: SocketAddr, goal: (SocketAddr, Class), grace: Duration) -> bool {
        let way = self.taken.get(&goal).filter(|way| !self.preferred(me, goal.0).contains(way));
        way.is_some_and(|way| self.has_been_still_for(grace) || !self.ranking.contains(way))
    }

    /// This node's relay and its standby.
    pub fn chosen(&self) -> Vec<SocketAddr> {
        let mut relays = self.ranking.clone();
        // A key may change while this sorts, since it reads the clock.
        relays.sort_by_cached_key(|&relay| self.shunned_at(relay));
        relays.truncate(2);
        relays
    }

    /// Unless it `was_mute`, its connection was refused or closed.
    pub fn shun(&mut self, relay: SocketAddr, was_mute: bool) {
        self.shunned.retain(|_, at| at.elapsed() < SHUN_FOR);
        self.silences.retain(|at| at.elapsed() < SHUN_FOR);
        let before = self.shunned.insert(relay, Instant::now());
        // Several races may see the same silence.
        let is_new =
            before.is_none_or(|at| at.elapsed() > TICK * ALIVE_WITHIN_TICKS * self.patience());
        self.silences.extend((was_mute && is_new).then(Instant::now));
    }

    pub fn shunned_at(&self, relay: SocketAddr) -> Option<Instant> {
        self.shunned.get(&relay).copied().filter(|at| at.elapsed() < SHUN_FOR)
    }

    /// What a race's times are multiplied by. If relay after relay is silent, it is likelier that this node or
    /// the whole farm is overloaded, and each further one that it tried would cost a handshake.
    pub fn patience(&self) -> u32 {
        let count = self.silences.iter().filter(|at| at.elapsed() < SHUN_FOR).count();
        let count = if self.is_crowded() { usize::MAX } else { count };
        PATIENCE_BY_SILENCES[count.min(PATIENCE_BY_SILENCES.len() - 1)]
    }

    /// The ways to `replica` that this node should settle on, for a node at `me`.
    pub fn preferred(&self, me: SocketAddr, replica: SocketAddr) -> Vec<Way> {
        self.chosen().into_iter().map(|relay| if relay == me { replica } else { relay }).collect()
    }

    /// The ways to try, in order. A live relay may have been `waiting_for` the replica's answer in this race. The
    /// replica is then more likely late than cut off, and dials from all its nodes would make it later.
    fn candidates(
        &self,
        me: SocketAddr,
        (replica, class): (SocketAddr, Class),
        slack: Duration,
        waiting_for: Option<Duration>,
    ) -> Vec<Way> {
        let mut ways = Vec::from_iter(self.taken.get(&(replica, class)).copied());
        ways.extend(self.preferred(me, replica));
        let dial_after =
            DIAL_AFTER + slack + waiting_for.map_or(Duration::ZERO, |_| TICK * RACE_TICKS);
        let is_invited =
            self.invited.get(&replica).is_some_and(|at| at.elapsed() < INVITATION_LASTS);
        let may_dial = waiting_for.is_none_or(|it| it > BUSY_AFTER)
            && (is_invited
                || self.failing.get(&replica).is_some_and(|at| at.elapsed() > dial_after));
        ways.extend(may_dial.then_some(replica));
        ways
    }
}

/// One way's part in a race.
struct Entrant {
    way: Way,
    trunk: Arc<Trunk>,
    heard_count: u64,
    began_tick: u32,
    is_running: bool,
    is_shunned: bool,
}

/// Whether a race is for any way that works, or only to move to a preferred one that is prompt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Field {
    Any,
    PreferredOnly,
}

impl Relays {
    /// Whether `replica` has lately answered this node, or a relay that this node has asked. If it is slow to accept
    /// a circuit, it is then only busy.
    pub fn is_in_reach(&self, replica: SocketAddr) -> bool {
        self.ways().reached.get(&replica).is_some_and(|at| at.elapsed() < TICK * RACE_TICKS)
    }

    /// Runs a race for `aim`. While that is slow, it asks the relays whether the replica is in reach.
    pub(super) async fn race_patiently(
        &self,
        goal: (SocketAddr, Class),
        aim: Aim,
    ) -> Result<(Circuit, u128), NetError> {
        let mut race = pin!(self.race(goal, aim, Field::Any));
        loop {
            let ask = async {
                sleep(TICK * LIVE_WAY_TICKS).await;
                Box::pin(self.race(goal, Aim::Probe, Field::Any)).await
            };
            tokio::select! {
                biased;
                opened = &mut race => return opened,
                _ = ask => {}
            }
        }
    }

    /// Finds out whether another way is quicker for leases. If so, other streams and calls leave the slow one too.
    pub(super) async fn check_urgent_way(&self, replica: SocketAddr) {
        let taken = |class| self.ways().taken((replica, class));
        let before = taken(Class::Urgent);
        _ = self.race((replica, Class::Urgent), Aim::Probe, Field::Any).await;
        if let Some(way) = taken(Class::Urgent).filter(|&it| Some(it) != before)
            && taken(Class::Ordinary) == before
        {
            self.settle((replica, Class::Ordinary), way, Vec::new());
        }
    }

    /// Opens a circuit to `replica` by whichever way answers. Returns it with the replica's nonce.
    pub(super) async fn race(
        &self,
        (replica, class): (SocketAddr, Class),
        aim: Aim,
        field: Field,
    ) -> Result<(Circuit, u128), NetError> {
        if field == Field::Any {
            self.ways().failing.entry(replica).or_insert_with(Instant::now);
        }
        let (mut entrants, mut running) = (Vec::<Entrant>::new(), FuturesUnordered::new());
        let mut tick = 0;
        let mut last_tick = (field == Field::PreferredOnly).then_some(PROMPT_TICKS);
        let is_hurried = class == Class::Urgent || field == Field::PreferredOnly;
        let head_start = if is_hurried { URGENT_HEAD_START_TICKS } else { HEAD_START_TICKS };
        let mut best = Err(NetError::Silent);
        // Another opening would only join the back of the same queue.
        let may_wait = || !matches!(aim, Aim::Probe) && self.is_in_reach(replica);
        while last_tick.map_or_else(
            || tick < RACE_TICKS * self.ways().patience() || may_wait(),
            |last| tick < last,
        ) {
            let patience = self.ways().patience();
            let is_due =
                entrants.last().is_none_or(|it| it.began_tick + head_start * patience <= tick);
            if best.is_err()
                && (is_due || running.is_empty())
                && let Some(way) = self.next_way((replica, class), field, &entrants, tick)
            {
                let trunk = self.trunk(way, class);
                let (entrant, index) = (Entrant::new(way, trunk.clone(), tick), entrants.len());
                let opening = Opening::by(way, replica, aim.clone()).encode()?;
                let circuit = trunk.open(replica, way != replica, opening);
                running.push(async move { (index, confirmed(circuit).await) });
                entrants.push(entrant);
            }
            match timeout(TICK, running.next()).await {
                Err(_) => tick += 1,
                Ok(None) => break,
                Ok(Some((index, result))) => {
                    let is_first_alive = field == Field::Any && !entrants[0].is_dead_or_mute();
                    let entrant = &mut entrants[index];
                    entrant.is_running = false;
                    match result {
                        Ok(opened) if best.is_err() || index == 0 => {
                            let took = tick - entrant.began_tick;
                            last_tick = Some(match is_first_alive {
                                true => LIVE_WAY_TICKS.max(tick + took * LIVE_WAY_TIMES),
                                false => tick + took,
                            });
                            best = Ok((entrant.way, opened));
                        }
                        Err(error) if is_final(&error, &entrant.trunk) => return Err(error),
                        Err(error) if best.is_err() => best = Err(error),
                        _ => {}
                    }
                }
            }
            self.shun_the_dead(
                replica,
                &mut entrants,
                tick.checked_sub(ALIVE_WITHIN_TICKS * patience),
            );
            if best.is_ok() && !entrants[0].is_running {
                break;
            }
        }
        let (way, opened) = best?;
        // A prompt answer shows that any overload has ended.
        self.ways().silences.retain(|_| tick >= URGENT_HEAD_START_TICKS);
        let beaten = entrants.iter().take_while(|it| it.way != way);
        let dead =
            beaten.filter(|it| class == Class::Urgent && it.way != replica && it.is_dead_or_mute());
        self.settle((replica, class), way, dead.map(|it| it.way).collect());
        Ok(opened)
    }

    fn next_way(
        &self,
        goal @ (replica, _): (SocketAddr, Class),
        field: Field,
        entrants: &[Entrant],
        tick: u32,
    ) -> Option<Way> {
        let waiting = entrants.iter().find(|it| it.is_running && !it.is_dead_or_mute());
        let (waiting_for, slack) =
            (waiting.map(|it| TICK * (tick - it.began_tick)), self.0.network.slack());
        let ways = match field {
            Field::Any => self.ways().candidates(self.0.address, goal, slack, waiting_for),
            Field::PreferredOnly => self.ways().preferred(self.0.address, replica),
        };
        let is_new = |&way: &Way| entrants.iter().all(|it| it.way != way);
        ways.into_iter().find(is_new).filter(|_| entrants.len() < MAX_WAYS_IN_RACE)
    }

    /// Lets the next relays into the race, in place of those that do not even say that they have passed
    /// the opening on. They are late if they began by `late_tick`.
    fn shun_the_dead(&self, replica: SocketAddr, entrants: &mut [Entrant], late_tick: Option<u32>) {
        for entrant in entrants.iter_mut().filter(|it| it.way != replica && !it.is_shunned) {
            let is_late =
                Some(entrant.began_tick) <= late_tick && !self.0.network.is_busy(entrant.way);
            if entrant.is_dead_or_mute() && (is_late || !entrant.is_running) {
                entrant.is_shunned = true;
                self.ways().shun(entrant.way, entrant.is_running);
            }
        }
    }

    /// Has all of this node's circuits of `class` to `replica` take `way`, and none take the `dead` relays. The
    /// others [move](super::moves).
    fn settle(&self, (replica, class): (SocketAddr, Class), way: Way, dead: Vec<SocketAddr>) {
        let mut ways = self.ways();
        ways.failing.remove(&replica);
        ways.reached.insert(replica, Instant::now());
        let left = ways.taken.insert((replica, class), way).filter(|&left| left != way);
        ways.taken.retain(|(replica, _), way| way == replica || !dead.contains(way));
        for &relay in &dead {
            if ways.shunned_at(relay).is_none() {
                ways.shun(relay, true);
            }
        }
        drop(ways);
        if let Some(left) = left {
            tracing::debug!(%replica, ?class, %left, %way, "changing the way to a replica");
            self.dialled(left, class).iter().for_each(|trunk| trunk.leave(|to| to == replica));
        }
        for relay in dead {
            let trunks = Class::ALL.into_iter().filter_map(|class| self.dialled(relay, class));
            trunks.for_each(|trunk| trunk.leave(|to| to != relay));
            self.0.changed.notify_one();
        }
    }
}

impl Entrant {
    fn new(way: Way, trunk: Arc<Trunk>, began_tick: u32) -> Self {
        let heard_count = trunk.heard_count();
        Self { way, trunk, heard_count, began_tick, is_running: true, is_shunned: false }
    }

    fn is_dead_or_mute(&self) -> bool {
        self.trunk.closed_at().is_some() || self.trunk.heard_count() == self.heard_count
    }
}

async fn confirmed(circuit: Result<Circuit, NetError>) -> Result<(Circuit, u128), NetError> {
    let circuit = circuit?;
    circuit.confirmation().await.map(|nonce| (circuit, nonce))
}

/// Whether every way would give `error`, which came by `trunk`.
fn is_final(error: &NetError, trunk: &Trunk) -> bool {
    error.is_revoked_or_expired() || !error.is_link_failure() && trunk.closed_at().is_none()
}
