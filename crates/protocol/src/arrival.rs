//! How a node that has just started finds its way to the leaders, when thousands may be starting with it.
//!
//! A *newcomer* first asks a contact the way, and dials no leader until it has an answer. The contact names the
//! leaders and the relays, and a newcomer that is told of relays uses them from its first call. If newcomers come
//! faster than the farm can take them, the contact gives each an *appointment* to ask again, and hangs up.
//!
//! The contacts do not agree on anything. Each newcomer picks one at random, so each contact sees a fair sample
//! and counts one newcomer for as many as there are contacts. See `journal/starting-a-farm.md`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use kiln_net::{Access, Call, Lane, NetError, Router};
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Bulletin, LeaderRef, Leaders, NODES_PER_RELAY, RELAY_ABOVE_NODES};

/// All contacts together let one newcomer in each time that this has passed. Each costs every leader a handshake
/// and a commit, which take about a third of this.
const GAP_PER_NEWCOMER: Duration = Duration::from_micros(1_500);
/// Newcomers that have been let in stop counting against the farm's room at this rate. So while shard 0 is down
/// and cannot choose relays, the other shards still get their nodes, slowly.
const ROOM_RETURNS_WITHIN: Duration = Duration::from_secs(20);
const SHORTEST_WAIT: Duration = Duration::from_millis(500);
/// A newcomer that is turned away again and again waits twice as long each time, up to this many times.
const MOST_DOUBLINGS: u32 = 4;
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// A newcomer whose contacts have not answered for this long after its appointment no longer keeps to the line.
const APPOINTMENT_HOLDS_FOR: Duration = Duration::from_secs(10);
const REPORT_LINE_EVERY: Duration = Duration::from_millis(500);
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(2);
/// A node with this many contacts is probably in a large farm, and asks only one at a time.
pub(crate) const MANY_CONTACTS: usize = 16;

/// A newcomer's first call.
#[derive(Serialize, Deserialize)]
struct AskTheWay {
    /// How many newcomers this one stands for, since the rest have asked other contacts. It is zero for one
    /// that will not wait, or has been let in already.
    weight: u8,
    has_waited: bool,
}

impl Call for AskTheWay {
    const METHOD: &'static str = "leaders.way";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = Directions;
}

#[derive(Serialize, Deserialize)]
struct Directions {
    leaders: Vec<Option<LeaderRef>>,
    bulletins: Vec<Arc<Bulletin>>,
    farm_size: u32,
    /// Whether other newcomers wait.
    is_crowded: bool,
    ask_again_after: Option<Duration>,
}

/// A contact tells shard 0's leader how many newcomers wait, so that relays are chosen for them before they join.
#[derive(Serialize, Deserialize)]
struct ReportLine(u32);

impl Call for ReportLine {
    const METHOD: &'static str = "leaders.line";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = Option<Arc<Bulletin>>;
}

/// One node's part in all this.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// Whether this node has had a lease. Until then its searches ask the way, and so bring it the latest relays.
    has_arrived: bool,
    appointment: Option<Instant>,
    appointment_count: u32,
    last_asked: Option<SocketAddr>,
    /// The newcomers that have asked this node.
    line: Line,
    reported_at: Option<Instant>,
    /// The longest line that a contact has lately reported to this node.
    longest_report: Option<(u32, Instant)>,
}

impl Arrivals {
    fn set_appointment(&mut self, wait: Option<Duration>) {
        let least = SHORTEST_WAIT * (1 << self.appointment_count.min(MOST_DOUBLINGS));
        self.appointment = wait.map(|it| Instant::now() + it.clamp(least, LONGEST_WAIT));
        self.appointment_count += u32::from(wait.is_some());
    }
}

/// A contact's estimate of the whole farm's newcomers. It keeps nothing for any one of them.
#[derive(Default)]
struct Line {
    /// When all who have asked would have had their turns.
    ends_at: Option<Instant>,
    admitted_count: f64,
    counted_at: Option<Instant>,
}

/// How many newcomers the farm can take.
#[derive(Clone, Copy)]
struct Room {
    /// With no pause between them.
    burst_count: u32,
    /// Before it has more relays. It is `None` while there is no leader to send them to.
    count: Option<u32>,
}

impl Line {
    /// Returns how long the newcomer must wait before it asks again, if it may not go on.
    fn enter(&mut self, newcomer: &AskTheWay, room: Room, now: Instant) -> Option<Duration> {
        let wait = self.wait(room.burst_count, now);
        let is_turn = newcomer.has_waited || wait.is_zero();
        let is_admitted = is_turn && room.count.is_some_and(|it| self.admit(newcomer, it, now));
        // Whoever has waited has had its place in the line already.
        if !(is_admitted && newcomer.has_waited) && wait < LONGEST_WAIT {
            let end = self.ends_at.map_or(now, |it| it.max(now));
            self.ends_at = Some(end + GAP_PER_NEWCOMER * newcomer.weight.into());
        }
        let may_search_on = room.count.is_none() && wait.is_zero();
        (!is_admitted && !may_search_on).then_some(wait)
    }

    fn admit(&mut self, newcomer: &AskTheWay, room_count: u32, now: Instant) -> bool {
        let passed = self.counted_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        let returned = f64::from(room_count) * passed.div_duration_f64(ROOM_RETURNS_WITHIN);
        self.admitted_count = (self.admitted_count - returned).max(0.0);
        let has_room = self.admitted_count < room_count.into();
        if has_room {
            self.admitted_count += f64::from(newcomer.weight);
        }
        has_room
    }

    fn length(&self, burst_count: u32, now: Instant) -> u32 {
        self.wait(burst_count, now).div_duration_f64(GAP_PER_NEWCOMER) as u32
    }

    fn wait(&self, burst_count: u32, now: Instant) -> Duration {
        let ahead = self.ends_at.map_or(Duration::ZERO, |it| it.saturating_duration_since(now));
        ahead.saturating_sub(GAP_PER_NEWCOMER * burst_count)
    }
}

/// The contact's side.
impl Leaders {
    pub(crate) fn serve_arrivals(&self, router: &mut Router) {
        let this = self.clone();
        router.on_call(move |_, newcomer| std::future::ready(this.direct(&newcomer)));
        let this = self.clone();
        router.on_call(move |_, ReportLine(length)| {
            if length >= this.waiting_count() {
                this.arrivals.lock().longest_report = Some((length, Instant::now()));
            }
            std::future::ready(this.bulletin(ShardId(0)))
        });
    }

    /// How many newcomers wait to join, as far as contacts have told this node. They tell only shard 0's leader.
    pub fn waiting_count(&self) -> u32 {
        let report = self.arrivals.lock().longest_report;
        report.filter(|(_, at)| at.elapsed() < REPORT_COUNTS_FOR).map_or(0, |(length, _)| length)
    }

    /// How many nodes this one believes the cluster to have, with the newcomers that wait.
    pub(crate) fn farm_size(&self) -> u32 {
        let line_length = self.arrivals.lock().line.length(self.burst_count(), Instant::now());
        self.roster_size().unwrap_or(0).saturating_add(line_length)
    }

    /// Enough must join directly that relays are chosen, however uneven the contacts' samples are.
    fn burst_count(&self) -> u32 {
        self.relay_above_nodes().max(RELAY_ABOVE_NODES).saturating_mul(2)
    }

    fn direct(&self, newcomer: &AskTheWay) -> Directions {
        let (leaders, now) = (self.known_leaders(), Instant::now());
        let shards = ShardId::all(self.shard_count());
        let bulletins = Vec::from_iter(shards.filter_map(|it| self.bulletin(it)));
        let relay_count: usize = bulletins.iter().map(|it| it.relays.len()).sum();
        let burst_count = self.burst_count();
        let count = burst_count.saturating_add((relay_count * NODES_PER_RELAY) as u32);
        let room = Room { burst_count, count: leaders.iter().flatten().next().map(|_| count) };

        let mut arrivals = self.arrivals.lock();
        let ask_again_after = arrivals.line.enter(newcomer, room, now);
        let line_length = arrivals.line.length(burst_count, now);
        let is_report_due = (ask_again_after.is_some() || line_length > 0)
            && arrivals.reported_at.is_none_or(|at| at + REPORT_LINE_EVERY <= now);
        if let Some(leader) = leaders[0].filter(|_| is_report_due) {
            arrivals.reported_at = Some(now);
            tokio::spawn(self.clone().report_line(leader.address, line_length));
        }
        drop(arrivals);
        let (farm_size, is_crowded) = (self.farm_size(), line_length > 0);
        Directions { leaders, bulletins, farm_size, is_crowded, ask_again_after }
    }

    async fn report_line(self, leader: SocketAddr, length: u32) {
        if let Ok(Some(bulletin)) = self.to_replicas().call(leader, &ReportLine(length)).await {
            self.post(bulletin);
        }
    }
}

/// The newcomer's side.
impl Leaders {
    pub(crate) fn is_newcomer(&self) -> bool {
        self.relaying.is_some() && !self.is_client() && !self.arrivals.lock().has_arrived
    }

    pub(crate) fn note_arrival(&self) {
        let mut arrivals = self.arrivals.lock();
        (arrivals.has_arrived, arrivals.appointment) = (true, None);
    }

    /// When this node is to ask the way again. That may be past.
    pub(crate) fn appointment(&self) -> Option<Instant> {
        let appointment = self.arrivals.lock().appointment;
        appointment.filter(|_| self.may_wait())
    }

    /// Whether this node waits for its turn to join a farm that is starting. It should call nobody meanwhile.
    pub fn is_in_line(&self) -> bool {
        self.appointment().is_some_and(|at| Instant::now() < at + APPOINTMENT_HOLDS_FOR)
    }

    /// Whether the contact that this newcomer asked last has it in a line for handshakes.
    pub(crate) fn awaits_busy_contact(&self) -> bool {
        let asked = self.arrivals.lock().last_asked;
        self.is_newcomer() && asked.is_some_and(|it| self.network().is_busy(it))
    }

    /// Others depend on a contact. A node that knows a leader has been let in, or leads.
    fn may_wait(&self) -> bool {
        self.address().is_some_and(|me| !self.contacts().contains(&me))
            && self.known_leaders().iter().all(Option::is_none)
    }

    /// Returns the leaders that this node may now dial. It asks one in `weight` of its contacts at once.
    ///
    /// A task of its own makes the call, so that an answer which comes late is not asked for again.
    pub(crate) async fn ask_the_way(
        &self,
        contact: SocketAddr,
        weight: u8,
    ) -> Result<Vec<Option<LeaderRef>>, NetError> {
        let weight = if self.may_wait() { weight } else { 0 };
        let (this, call) = (self.clone(), AskTheWay { weight, has_waited: self.is_in_line() });
        self.arrivals.lock().last_asked = Some(contact);
        let ask = async move {
            let directions = this.network().call(contact, &call).await?;
            let must_wait = directions.ask_again_after.is_some();
            let leaders = this.follow(directions);
            if must_wait || this.search_asks_one() || this.relays_in_use().is_some() {
                this.network().hang_up_on(contact);
            }
            Ok(leaders)
        };
        tokio::spawn(ask).await.unwrap_or(Err(NetError::Closed))
    }

    fn follow(&self, directions: Directions) -> Vec<Option<LeaderRef>> {
        let Directions { leaders, bulletins, farm_size, is_crowded, ask_again_after } = directions;
        if !self.is_newcomer() {
            return leaders;
        }
        // After a restart, a newcomer may be a relay already, or be chosen while it waits.
        let is_relay =
            bulletins.iter().flat_map(|it| &it.relays).any(|it| Some(it.address) == self.address());
        let wait = ask_again_after.filter(|_| self.may_wait() && !is_relay);
        self.arrivals.lock().set_appointment(wait);
        if wait.is_some() {
            let replicas = bulletins.iter().flat_map(|it| it.replicas.iter().copied());
            self.relays()
                .into_iter()
                .for_each(|it| it.set_plan(Vec::new(), replicas.clone().collect()));
            return vec![None; leaders.len()];
        }
        // The relays must be in use before a session hears of its leader.
        bulletins.into_iter().for_each(|it| self.post(it));
        if let Some(relays) = self.relays().filter(|it| it.is_wanted() && !it.is_in_use()) {
            self.note_roster_size(farm_size);
            let is_crowded = is_crowded || self.arrivals.lock().appointment_count > 0;
            relays.use_at_once(is_crowded.then(|| GAP_PER_NEWCOMER * farm_size));
        }
        self.learn_all(&leaders);
        leaders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: Room = Room { burst_count: 500, count: Some(500) };
    const NEW: AskTheWay = AskTheWay { weight: 10, has_waited: false };
    const BACK: AskTheWay = AskTheWay { weight: 10, has_waited: true };

    #[test]
    fn a_small_farm_never_waits_and_a_crowd_is_spread_out() {
        let (mut line, now) = (Line::default(), Instant::now());
        let waits = Vec::from_iter((0..1_000).map(|_| line.enter(&NEW, ROOM, now)));
        assert!(waits[..50].iter().all(Option::is_none));
        assert!(waits[50..].iter().all(Option::is_some) && waits.is_sorted());
        assert_eq!(waits[999], Some(GAP_PER_NEWCOMER * (9_990 - 500)));
    }

    #[test]
    fn no_more_are_let_in_than_there_is_room_for_but_nobody_waits_for_ever() {
        let (mut line, now) = (Line::default(), Instant::now());
        let mut admitted_count =
            |room, at| (0..1_000).filter(|_| line.enter(&BACK, room, at).is_none()).count() * 10;
        assert_eq!(admitted_count(ROOM, now), 500);
        assert_eq!(admitted_count(Room { count: Some(2_000), ..ROOM }, now), 1_500);
        assert_eq!(admitted_count(ROOM, now + 4 * ROOM_RETURNS_WITHIN), 500);
    }
}
