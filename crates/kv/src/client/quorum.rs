//! One read of a shard's keys, which asks no more of its hosts than it must.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::Network;
use tokio::time::timeout;

use super::{CONFIRMED_COPIES, HEDGE_AFTER, call_host};
use crate::{
    Key,
    set::{OnConflict, ValueSet},
    wire::GetSets,
};

/// What the hosts have said of one key so far.
#[derive(Clone, Default)]
pub(super) struct KeyReplies {
    pub set: ValueSet,
    /// Some host has answered that it does not have the key.
    pub is_missing_on_a_host: bool,
    /// Some host had no room for it in its answer.
    pub is_deferred: bool,
}

impl KeyReplies {
    pub fn is_found(&self) -> bool {
        !self.set.0.is_empty()
    }

    fn is_open(&self) -> bool {
        !self.is_found() && !self.is_deferred
    }
}

/// How many hosts a read must hear from, so that it sees every confirmed write.
pub(super) fn read_quorum(host_count: usize) -> usize {
    (host_count + 1).saturating_sub(CONFIRMED_COPIES).max(1)
}

pub(super) struct QuorumRead<'a> {
    network: &'a Network,
    hosts: &'a [SocketAddr],
    /// The index of the host that the shard's reads ask first, modulo the number of hosts.
    turn: &'a AtomicUsize,
    keys: &'a [Key],
    max_bytes: usize,
    /// One for each key.
    pub replies: Vec<KeyReplies>,
}

impl<'a> QuorumRead<'a> {
    pub fn new(
        network: &'a Network,
        hosts: &'a [SocketAddr],
        turn: &'a AtomicUsize,
        keys: &'a [Key],
        max_bytes: usize,
    ) -> Self {
        let replies = vec![KeyReplies::default(); keys.len()];
        Self { network, hosts, turn, keys, max_bytes, replies }
    }

    /// Begins by asking `first_count` hosts. Returns true once each key is found or deferred, or a quorum
    /// has answered, and false if too many hosts fail for that.
    pub async fn run(&mut self, first_count: usize) -> bool {
        let (first, count) = (self.turn.load(Relaxed), self.hosts.len());
        let mut unasked = (first..first + count).map(|it| it % count);
        let (mut calls, mut awaited) = (FuturesUnordered::new(), Vec::new());
        let (mut lacking_answers, mut at_once) = (read_quorum(count), first_count);
        while lacking_answers > 0 && self.replies.iter().any(KeyReplies::is_open) {
            for host in unasked.by_ref().take(at_once.saturating_sub(awaited.len())) {
                awaited.push(host);
                calls.push(self.ask(host));
            }
            let Ok(answer) = timeout(HEDGE_AFTER, calls.next()).await else {
                awaited.first().into_iter().for_each(|&slow| self.ask_last(slow));
                at_once = count;
                continue;
            };
            let Some((host, asked, sets)) = answer else { return false };
            awaited.retain(|&it| it != host);
            // A host that answers for no key at all must not defer them all for ever.
            if sets.is_empty() {
                self.ask_last(host);
            } else {
                self.accept(&asked, sets);
                lacking_answers -= 1;
            }
            at_once = lacking_answers;
        }
        true
    }

    /// Asks a host for the keys that are open now. Gives their indices, and no sets if the host fails.
    fn ask(
        &self,
        host: usize,
    ) -> impl Future<Output = (usize, Vec<usize>, Vec<ValueSet>)> + use<'a> {
        let asked = Vec::from_iter((0..self.keys.len()).filter(|&it| self.replies[it].is_open()));
        let keys = asked.iter().map(|&index| self.keys[index]).collect();
        let call = GetSets { keys, max_bytes: self.max_bytes };
        let (network, address) = (self.network, self.hosts[host]);
        async move {
            let sets = call_host(network, address, &call).await.ok().and_then(Result::ok);
            (host, asked, sets.unwrap_or_default())
        }
    }

    /// Has later reads ask this host last.
    fn ask_last(&self, host: usize) {
        self.turn.store(host + 1, Relaxed);
    }

    fn accept(&mut self, asked: &[usize], sets: Vec<ValueSet>) {
        let mut sets = sets.into_iter();
        for &index in asked {
            let replies = &mut self.replies[index];
            match sets.next() {
                None => replies.is_deferred = true,
                Some(set) if set.0.is_empty() => replies.is_missing_on_a_host = true,
                Some(set) => replies.set.merge(set, OnConflict::KeepExisting),
            }
        }
    }
}
