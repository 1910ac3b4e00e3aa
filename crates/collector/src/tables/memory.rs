//! A cache of the tables' pages. Those that do not fit are swapped out, least recently used first.
//!
//! Two rules keep a bad disk from doing harm. A page's checksum stays in memory, so a page that comes
//! back damaged or stale ends the plan, and never changes it. A page that cannot be written stays in
//! memory, past the limit, since collection is needed most when the disks are full.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use ahash::RandomState;
use parking_lot::Mutex;

use crate::Result;

/// What is swapped in or out at once.
pub const PAGE_BYTES: usize = 4096;

/// After a write has failed, this many pages are added before the next is tried.
const PAGES_PER_RETRY: usize = 256;

type Page = [u8; PAGE_BYTES];
type HashMap<K, V> = std::collections::HashMap<K, V, RandomState>;

/// Where the pages go that do not fit in memory.
pub trait Swap: Send {
    /// An empty file, which is deleted when it is dropped.
    fn create(&self) -> io::Result<Box<dyn SwapFile>>;
}

/// The swapped pages of one table. It need not survive a crash.
pub trait SwapFile: Send {
    /// Fills `page` with what was last written at `offset`.
    fn read(&mut self, offset: u64, page: &mut [u8]) -> io::Result<()>;

    /// Writes all of `page`.
    fn write(&mut self, offset: u64, page: &[u8]) -> io::Result<()>;
}

/// The memory that all of a node's plans share.
#[derive(Clone)]
pub struct Memory {
    cache: Arc<Mutex<PageCache>>,
    pub(super) hasher: RandomState,
}

/// A sequence of pages, which are all zeros at first.
pub(super) struct Pages {
    cache: Arc<Mutex<PageCache>>,
    table: u64,
    /// Whether it may have a page in the cache. Many short-lived tables never do.
    is_touched: AtomicBool,
}

struct PageCache {
    swap: Box<dyn Swap>,
    limit_pages: usize,
    /// By table and page number.
    frames: HashMap<(u64, usize), Frame>,
    /// The keys of `frames`. One that has been used since it last reached the front goes round again.
    queue: VecDeque<(u64, usize)>,
    /// Memory that no page has now. Plans move between threads, and an allocator would keep some for each.
    free: Vec<Box<Page>>,
    swapped: HashMap<u64, Swapped>,
    table_count: u64,
    pages_until_retry: usize,
}

struct Frame {
    page: Box<Page>,
    is_used: bool,
    is_changed: bool,
}

struct Swapped {
    file: Box<dyn SwapFile>,
    /// Zero for a page that has never been written.
    checksums: Vec<u32>,
}

impl Memory {
    /// `seed` must be unknown to users, who could otherwise choose objects whose hashes collide.
    pub fn new(limit_bytes: usize, swap: Box<dyn Swap>, seed: [u64; 4]) -> Self {
        let hasher = RandomState::with_seeds(seed[0], seed[1], seed[2], seed[3]);
        let cache = PageCache {
            swap,
            limit_pages: (limit_bytes / PAGE_BYTES).max(1),
            frames: HashMap::with_hasher(hasher.clone()),
            queue: VecDeque::new(),
            swapped: HashMap::with_hasher(hasher.clone()),
            free: Vec::new(),
            table_count: 0,
            pages_until_retry: 0,
        };
        Self { cache: Arc::new(Mutex::new(cache)), hasher }
    }

    #[cfg(test)]
    pub(crate) fn page_count(&self) -> usize {
        self.cache.lock().frames.len()
    }

    pub(super) fn pages(&self) -> Pages {
        let mut cache = self.cache.lock();
        cache.table_count += 1;
        Pages { cache: self.cache.clone(), table: cache.table_count, is_touched: false.into() }
    }
}

impl Pages {
    pub fn read<T>(&self, number: usize, read: impl FnOnce(&Page) -> T) -> Result<T> {
        self.is_touched.store(true, Relaxed);
        Ok(read(&self.cache.lock().frame((self.table, number))?.page))
    }

    pub fn change<T>(&mut self, number: usize, change: impl FnOnce(&mut Page) -> T) -> Result<T> {
        self.is_touched.store(true, Relaxed);
        let mut cache = self.cache.lock();
        let frame = cache.frame((self.table, number))?;
        frame.is_changed = true;
        Ok(change(&mut frame.page))
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        if !self.is_touched.load(Relaxed) {
            return;
        }
        let mut cache = self.cache.lock();
        let PageCache { frames, queue, free, swapped, limit_pages, .. } = &mut *cache;
        let own = queue.iter().filter(|key| key.0 == self.table);
        free.extend(own.filter_map(|key| frames.remove(key)).map(|frame| frame.page));
        free.truncate(limit_pages.saturating_sub(frames.len()));
        queue.retain(|key| key.0 != self.table);
        swapped.remove(&self.table);
    }
}

impl PageCache {
    fn frame(&mut self, key: (u64, usize)) -> Result<&mut Frame> {
        if !self.frames.contains_key(&key) {
            let mut page = self.make_room().unwrap_or_else(|| Box::new([0; PAGE_BYTES]));
            self.swap_in(key, &mut page)?;
            self.frames.insert(key, Frame { page, is_used: false, is_changed: false });
            self.queue.push_back(key);
        }
        let frame = self.frames.get_mut(&key).expect("it has just been added");
        frame.is_used = true;
        Ok(frame)
    }

    /// Returns the memory of a page that has left, to be used again.
    fn make_room(&mut self) -> Option<Box<Page>> {
        self.pages_until_retry = self.pages_until_retry.saturating_sub(1);
        while self.frames.len() >= self.limit_pages
            && self.pages_until_retry == 0
            && let Some(key) = self.queue.pop_front()
        {
            let frame = self.frames.get_mut(&key).expect("the queue lists the frames");
            if std::mem::take(&mut frame.is_used) {
                self.queue.push_back(key);
            } else if frame.is_changed && self.swap_out(key).is_err() {
                self.queue.push_back(key);
                self.pages_until_retry = PAGES_PER_RETRY;
            } else {
                self.free.extend(self.frames.remove(&key).map(|it| it.page));
            }
        }
        self.free.pop()
    }

    fn swap_out(&mut self, key @ (table, number): (u64, usize)) -> io::Result<()> {
        let Swapped { file, checksums } = match self.swapped.entry(table) {
            std::collections::hash_map::Entry::Occupied(known) => known.into_mut(),
            new => new.or_insert(Swapped { file: self.swap.create()?, checksums: Vec::new() }),
        };
        let page = &*self.frames[&key].page;
        file.write((number * PAGE_BYTES) as u64, page)?;
        checksums.resize(checksums.len().max(number + 1), 0);
        checksums[number] = checksum(page);
        Ok(())
    }

    fn swap_in(&mut self, (table, number): (u64, usize), page: &mut Page) -> io::Result<()> {
        page.fill(0);
        if let Some(Swapped { file, checksums }) = self.swapped.get_mut(&table)
            && let Some(&expected) = checksums.get(number).filter(|&&it| it != 0)
        {
            file.read((number * PAGE_BYTES) as u64, page)?;
            if checksum(page) != expected {
                return Err(io::Error::other("a page has changed"));
            }
        }
        Ok(())
    }
}

fn checksum(page: &Page) -> u32 {
    crc32fast::hash(page).max(1)
}
