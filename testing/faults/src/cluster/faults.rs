//! Beginning and ending each kind of fault, and recording it.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{Rng, rngs::StdRng};
use rustix::process::Signal;
use tokio::task::block_in_place;

use super::{
    Cluster, disk, name,
    relay::{Effect, Link},
    wires::Cut,
};
use crate::{
    record::{Event, Fault, Kind, now_s},
    trial::sleep_until,
};

/// A fault that is in force. It is recorded when it ends.
#[must_use]
pub struct Active {
    kind: Kind,
    nodes: Vec<usize>,
    cut_from: Vec<usize>,
    cut: Option<Cut>,
    bit: bool,
    pub from_s: f64,
}

/// A folder of a node's whose loss costs only time.
#[derive(Clone, Copy)]
pub enum Disposable {
    ReuseStore,
    Cache,
}

impl Active {
    /// Says that this cut keeps no node from a leader, so it excuses nothing.
    pub fn reaching_leaders(self) -> Self {
        Self { nodes: Vec::new(), ..self }
    }
}

impl Cluster {
    /// Inflicts `kind` on `node`. For [`Kind::RollBack`], call [`Self::back_up`] some time before.
    pub async fn inflict(&self, kind: Kind, node: usize) -> Result<Active> {
        let everyone = Vec::from_iter(0..self.len());
        let others = Vec::from_iter(everyone.iter().copied().filter(|&other| other != node));
        Ok(match kind {
            Kind::Isolate | Kind::IsolateLeader | Kind::SlowLink | Kind::LoseLargePackets => {
                self.sever(kind, &[node], &others)
            }
            Kind::Mute => self.cut(kind, vec![node], links(&[node], &others)),
            Kind::Deafen => self.cut(kind, vec![node], links(&others, &[node])),
            Kind::CutFromLedger => self.cut_from_ledger(node).await?,
            Kind::CutFromPeers => {
                let leaders = self.leaders().await?;
                let peers = Vec::from_iter(others.into_iter().filter(|it| !leaders.contains(it)));
                self.sever(kind, &[node], &peers)
            }
            Kind::Split => {
                let is_near =
                    |other: &usize| (other + self.len() - node) % self.len() < self.len() / 2;
                let (near, far): (Vec<_>, Vec<_>) = everyone.iter().copied().partition(is_near);
                Active { nodes: everyone, ..self.sever(kind, &near, &far) }
            }
            Kind::CutLink => {
                let leader = self.leaders().await?.into_iter().find(|&leader| leader != node);
                self.cut_link(node, leader.unwrap_or(others[0]))
            }
            Kind::LateRequests => self.cut(kind, Vec::new(), BTreeSet::new()),
            Kind::DropNewConnections => self.cut(kind, vec![node], links(&[node], &[node])),
            Kind::KillAll => self.harm(kind, everyone).await?,
            _ => self.harm(kind, vec![node]).await?,
        })
    }

    /// Kills and restarts `node` every `period_s`, for `hold_s`, and records that.
    pub async fn crash_loop(&self, node: usize, period_s: f64, hold_s: f64) -> Result<()> {
        let fault = self.harm(Kind::CrashLoop, vec![node]).await?;
        while now_s() < fault.from_s + hold_s {
            let kill = self.inflict(Kind::Kill, node).await?;
            let next_s = kill.from_s + period_s;
            self.heal(kill).await?;
            sleep_until(next_s).await;
        }
        self.heal(fault).await
    }

    /// From the replicas of a shard that it has no part in, if there is one.
    async fn cut_from_ledger(&self, node: usize) -> Result<Active> {
        let mut shards = Vec::new();
        for shard in 0..self.shards {
            shards.push(Vec::from_iter(self.replicas(shard).await?.into_iter().map(|it| it.0)));
        }
        shards.sort_by_key(|replicas| replicas.contains(&node));
        let replicas = Vec::from_iter(shards[0].iter().copied().filter(|&other| other != node));
        let cut = self.sever(Kind::CutFromLedger, &[node], &replicas);
        Ok(Active { cut_from: replicas, ..cut })
    }

    /// Cuts the one link between two nodes. Either may be kept from a leader by that.
    pub fn cut_link(&self, node: usize, other: usize) -> Active {
        Active { nodes: vec![node, other], ..self.sever(Kind::CutLink, &[node], &[other]) }
    }

    /// Cuts `nodes` off from `others`, both ways.
    pub fn sever(&self, kind: Kind, nodes: &[usize], others: &[usize]) -> Active {
        self.cut(kind, nodes.into(), &links(nodes, others) | &links(others, nodes))
    }

    fn cut(&self, kind: Kind, nodes: Vec<usize>, links: BTreeSet<Link>) -> Active {
        let effect = match kind {
            Kind::SlowLink => Effect::Slows,
            Kind::LateRequests => Effect::StallsClients,
            Kind::LoseLargePackets => Effect::HoldsLarge,
            Kind::DropNewConnections => Effect::HoldsNew,
            _ => Effect::Holds,
        };
        let (from_s, cut) = (now_s(), Some(self.wires.cut(&links, effect)));
        Active { kind, nodes, cut_from: Vec::new(), from_s, cut, bit: false }
    }

    /// Inflicts `kind` on all of `nodes` at one moment.
    pub async fn harm(&self, kind: Kind, nodes: Vec<usize>) -> Result<Active> {
        let (from_s, node) = (now_s(), nodes[0]);
        if matches!(kind, Kind::Stop | Kind::StopLeader) {
            self.terminate(node).await?;
        }
        if kind.kills() {
            // All stop at one moment, so that none sees another go.
            nodes.iter().try_for_each(|&it| self.with_process(it, |it| it.signal(Signal::STOP)))?;
            futures::future::join_all(nodes.iter().map(|&node| self.kill_node(node))).await;
        }
        let (data, mut bit) = (self.data(node), true);
        block_in_place(|| {
            match kind {
                Kind::Pause => self.with_process(node, |it| it.signal(Signal::STOP))?,
                Kind::Fill => self.with_process(node, |it| it.set_disk_full(true))?,
                Kind::FailDisk | Kind::HangDisk | Kind::SlowDisk => {
                    fs::write(self.disk_mark(kind, node), "")?
                }
                Kind::Wipe | Kind::Retire => {
                    nodes.iter().try_for_each(|&it| disk::remove(&self.data(it)))?
                }
                Kind::RollBack => {
                    disk::remove(&data)?;
                    fs::rename(self.backup(node), &data).context("there is no backup")?;
                }
                Kind::CorruptStore => {
                    bit = disk::corrupt_chunks(&data.join("store"), &mut self.rng.lock())
                }
                Kind::CorruptLedger => bit = disk::corrupt_ledger(&data, &mut self.rng.lock()),
                _ => {}
            }
            Ok(Active { kind, nodes, cut_from: Vec::new(), cut: None, bit, from_s })
        })
    }

    /// Ends a fault. Damage to a disk stays, for Kiln to deal with.
    pub async fn heal(&self, mut fault: Active) -> Result<()> {
        if let Some(cut) = fault.cut {
            fault.bit = self.wires.heal(cut);
        }
        for &node in &fault.nodes {
            match fault.kind {
                Kind::Pause => self.with_process(node, |it| it.signal(Signal::CONT))?,
                Kind::Fill => self.with_process(node, |it| it.set_disk_full(false))?,
                Kind::FailDisk | Kind::HangDisk | Kind::SlowDisk => {
                    fs::remove_file(self.disk_mark(fault.kind, node))?
                }
                kind if kind.kills() => self.start_node(node).await?,
                _ => {}
            }
        }
        self.leave(fault);
        Ok(())
    }

    /// Records a fault, without ending it.
    pub fn leave(&self, Active { kind, nodes, cut_from, bit, from_s, .. }: Active) {
        let [nodes, cut_from] = [nodes, cut_from].map(|it| it.into_iter().map(name).collect());
        self.recorder.note(from_s, Event::Fault(Fault { kind, nodes, cut_from, bit }));
    }

    /// Keeps a copy of the node's disk, to roll back to.
    pub fn back_up(&self, node: usize) -> Result<()> {
        block_in_place(|| disk::copy(&self.data(node), &self.backup(node)))
    }

    /// Harms that folder of the nodes that `fault` has killed, however many: nothing there is promised
    /// to last. Each is corrupted or, if an earlier fault left a copy of it, rolled back to that.
    pub fn harm_disposable(&self, fault: &Active, folder: Disposable) -> Result<()> {
        let (path, copy_name, corrupt): (_, _, fn(&Path, &mut StdRng) -> bool) = match folder {
            Disposable::ReuseStore => ("reuse", "reuse-backup", disk::corrupt_reuse_store),
            Disposable::Cache => ("store/cache", "cache-backup", disk::corrupt_chunks),
        };
        for &node in fault.nodes.iter().filter(|_| fault.kind.kills()) {
            let dir = self.data(node).join(path);
            let copy = self.data(node).with_file_name(copy_name);
            let is_rolled_back = copy.exists();
            let is_harmed = block_in_place(|| {
                if is_rolled_back {
                    disk::remove(&dir)?;
                    fs::create_dir_all(dir.with_file_name(""))?;
                    fs::rename(&copy, &dir)?;
                } else if dir.exists() {
                    disk::copy(&dir, &copy)?;
                }
                anyhow::Ok(is_rolled_back || corrupt(&dir, &mut self.rng.lock()))
            });
            if is_harmed? {
                let node = name(node);
                let event = match folder {
                    Disposable::ReuseStore => Event::ReuseStoreHarmed { node, is_rolled_back },
                    Disposable::Cache => Event::CacheHarmed { node, is_rolled_back },
                };
                self.recorder.note(fault.from_s, event);
            }
        }
        Ok(())
    }

    /// Tosses the run's seeded coin.
    pub fn toss(&self) -> bool {
        self.rng.lock().random()
    }

    fn disk_mark(&self, kind: Kind, node: usize) -> PathBuf {
        self.data(node).with_file_name(match kind {
            Kind::HangDisk => "disk-hangs",
            Kind::SlowDisk => "disk-is-slow",
            _ => "disk-fails",
        })
    }

    fn backup(&self, node: usize) -> PathBuf {
        self.data(node).with_file_name("backup")
    }
}

fn links(from: &[usize], to: &[usize]) -> BTreeSet<Link> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}
