//! One replica. Its `life` takes it from its `seat` through recovery to `running`. While it runs,
//! its `machine` delivers what is committed, its `watchdog` notices a dead leader, and `trim`
//! keeps its log short. While it leads, its `reign` proposes and its `keeper` replaces lost peers,
//! until a `handover` or an election.

mod handover;
mod keeper;
mod life;
pub(crate) mod machine;
mod outbox;
pub(crate) mod reign;
mod running;
mod seat;
mod throne;
mod trim;
mod watchdog;

pub(crate) use life::Life;
pub(crate) use running::Running;
pub(crate) use seat::Seat;
