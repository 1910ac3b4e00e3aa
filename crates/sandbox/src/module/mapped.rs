//! Shares out the memory that mapped modules take. A running guest keeps its module mapped even
//! after every cache has dropped it. Modules that outgrow their own room *borrow* the memory that guests
//! are not using. Only if that runs out too does the user who has most lose modules, and with them the
//! guests that run them.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use tokio::sync::watch;

use super::UserKey;

/// What the cache and all guests together may keep mapped. The kernel cannot reclaim it.
const MAX_BYTES: u64 = 896 << 20;
/// What each user may have mapped even beyond that, so that nobody can keep small modules out.
const RESERVED_BYTES: u64 = 32 << 20;

/// One module's place in memory, which is taken for as long as anything holds this.
pub(crate) struct Room {
    user: UserKey,
    size_bytes: u64,
    is_evicted: watch::Sender<bool>,
}

impl Room {
    fn new(user: UserKey, size_bytes: u64) -> Self {
        Self { user, size_bytes, is_evicted: watch::Sender::default() }
    }

    fn fits_beside(&self, others: &[Arc<Self>], spare_bytes: u64) -> bool {
        let all_bytes: u64 = others.iter().map(|it| it.size_bytes).sum();
        let own = others.iter().filter(|it| it.user == self.user);
        let own_bytes: u64 = own.map(|it| it.size_bytes).sum();
        self.size_bytes <= MAX_BYTES && all_bytes + self.size_bytes <= MAX_BYTES + spare_bytes
            || own_bytes + self.size_bytes <= RESERVED_BYTES
    }

    pub(crate) fn is_evicted(&self) -> bool {
        *self.is_evicted.borrow()
    }

    pub(crate) async fn evicted(&self) {
        _ = self.is_evicted.subscribe().wait_for(|&it| it).await;
    }
}

#[derive(Default)]
pub(super) struct MappedModules {
    /// Oldest first.
    rooms: Vec<Weak<Room>>,
    /// What guests could have and were not using, when that was last asked.
    pub(super) spare_bytes: u64,
    /// Whether a thread is watching for guests to want their memory back.
    pub(super) is_watched: bool,
}

impl MappedModules {
    /// Takes room that is free now.
    pub(super) fn take_free(&mut self, user: UserKey, size_bytes: u64) -> Option<Arc<Room>> {
        let room = Room::new(user, size_bytes);
        self.has_room_for(&room).then(|| self.insert(room))
    }

    /// Takes room from users who have more than this one then would, latest module first. Each such
    /// step evens the shares, so two users never evict each other in turn. The room must not be used
    /// until [`Self::has_room_for`] it.
    pub(super) fn take_by_evicting(&mut self, user: UserKey, size_bytes: u64) -> Option<Arc<Room>> {
        let (room, mut staying, mut victims) = (Room::new(user, size_bytes), self.held(), vec![]);
        staying.retain(|it| !it.is_evicted());
        while !room.fits_beside(&staying, self.spare_bytes) {
            let mut used_bytes = HashMap::from([(user, size_bytes)]);
            staying.iter().for_each(|it| *used_bytes.entry(it.user).or_default() += it.size_bytes);
            let heaviest = (0..staying.len()).max_by_key(|&it| used_bytes[&staying[it].user]);
            let victim =
                heaviest.filter(|&it| used_bytes[&staying[it].user] > used_bytes[&user])?;
            victims.push(staying.remove(victim));
        }
        victims.iter().for_each(|it| _ = it.is_evicted.send_replace(true));
        Some(self.insert(room))
    }

    /// Whether `room` fits beside all others, including those whose guests have yet to stop.
    pub(super) fn has_room_for(&mut self, room: &Room) -> bool {
        let mut others = self.held();
        others.retain(|it| !std::ptr::eq(&**it, room));
        room.fits_beside(&others, self.spare_bytes)
    }

    pub(super) fn is_borrowing(&mut self) -> bool {
        self.held().iter().map(|it| it.size_bytes).sum::<u64>() > MAX_BYTES
    }

    /// The module to evict if guests want back what has been borrowed: the latest of the user who has most.
    fn surplus(&mut self) -> Option<Arc<Room>> {
        let (mut staying, mut used_bytes) = (self.held(), HashMap::<_, u64>::new());
        staying.retain(|it| !it.is_evicted());
        staying.iter().for_each(|it| *used_bytes.entry(it.user).or_default() += it.size_bytes);
        let unreserved = used_bytes.values().filter(|&&bytes| bytes > RESERVED_BYTES);
        let is_over = unreserved.sum::<u64>() > MAX_BYTES + self.spare_bytes;
        staying.into_iter().filter(|_| is_over).max_by_key(|it| used_bytes[&it.user])
    }

    pub(super) fn must_repay(&mut self) -> bool {
        self.surplus().is_some()
    }

    pub(super) fn repay(&mut self) {
        while let Some(room) = self.surplus() {
            room.is_evicted.send_replace(true);
        }
    }

    fn insert(&mut self, room: Room) -> Arc<Room> {
        let room = Arc::new(room);
        self.rooms.push(Arc::downgrade(&room));
        room
    }

    fn held(&mut self) -> Vec<Arc<Room>> {
        self.rooms.retain(|room| room.strong_count() > 0);
        self.rooms.iter().filter_map(Weak::upgrade).collect()
    }
}

#[test]
fn a_module_counts_against_the_node_for_as_long_as_anything_holds_it() {
    let mut mapped = MappedModules::default();
    let mut take = |user, size_mib: u64| mapped.take_free(UserKey(user), size_mib << 20);
    let (_first, second) = (take(1, 400).unwrap(), take(2, 490).unwrap());
    assert!(take(1, 10).is_none() && take(3, 100).is_none());
    assert!(take(3, 10).is_some());
    drop(second);
    assert!(take(1, 100).is_some());
}

#[test]
fn a_user_who_has_less_takes_room_from_the_one_who_has_most_and_keeps_it() {
    let (mut mapped, [alice, bob]) = (MappedModules::default(), [1, 2].map(UserKey));
    let mut hers = Vec::from_iter(std::iter::from_fn(|| mapped.take_free(alice, 98 << 20)));
    assert!(mapped.take_by_evicting(bob, 890 << 20).is_none());
    let his = mapped.take_by_evicting(bob, 40 << 20).unwrap();
    assert!(hers.iter().map(|it| it.is_evicted()).eq((0..9).map(|it| it == 8)));
    assert!(!mapped.has_room_for(&his));
    hers.pop();
    assert!(mapped.has_room_for(&his));
    assert!(mapped.take_free(alice, 98 << 20).is_none());
    assert!(mapped.take_by_evicting(alice, 98 << 20).is_none() && !his.is_evicted());
}

#[test]
fn no_guest_loses_its_module_while_the_node_has_memory_to_spare() {
    let (mut mapped, [alice, bob]) = (MappedModules::default(), [1, 2].map(UserKey));
    let hers = Vec::from_iter(std::iter::from_fn(|| mapped.take_free(alice, 98 << 20)));
    mapped.spare_bytes = 200 << 20;
    let his = mapped.take_by_evicting(bob, 150 << 20).unwrap();
    mapped.repay();
    assert!(mapped.has_room_for(&his) && hers.iter().all(|it| !it.is_evicted()));
    mapped.spare_bytes = 0;
    mapped.repay();
    assert!(
        !his.is_evicted() && hers.iter().map(|it| it.is_evicted()).eq((0..9).map(|it| it >= 7))
    );
}
