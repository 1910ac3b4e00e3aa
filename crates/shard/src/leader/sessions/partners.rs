//! Gives each node a few others to keep second copies on, and a proxy for its small reads, so that
//! none needs the whole roster.

use std::collections::BTreeSet;

use kiln_protocol::session::Order;
use kiln_types::{NodeInfo, Spread};

use super::Sessions;

const PARTNERS: usize = 8;
/// On average a proxy serves between this many nodes and twice as many.
const NODES_PER_PROXY: usize = 32;
/// In a smaller cluster, each node is soon connected to all the others anyway.
const MIN_PROXIES: usize = 4;

impl Sessions {
    /// Partners are the steady nodes that follow a node in order of id, which is a hash. So each is a
    /// partner of about as many nodes, and one that joins or leaves changes only a few lists.
    pub(in crate::leader) fn send_partners(&mut self, up: &[&NodeInfo]) {
        self.send_proxies(up);
        let steady = Vec::from_iter(up.iter().copied().filter(|it| !it.is_transient));
        let one_machine = steady.windows(2).all(|pair| pair[0].machine == pair[1].machine);
        let one_rack = !Spread::possible_on(steady.iter().copied()).spans_racks();
        for node in up {
            let Some(session) = self.session_mut(node.node.id) else { continue };
            let (before, after) =
                steady.split_at(steady.partition_point(|it| it.node.id < node.node.id));
            let following = after.iter().chain(before).filter(|it| it.node.id != node.node.id);
            // A transient node keeps no copy, so its own machine is as good as any.
            let others = following
                .filter(|other| one_machine || node.is_transient || other.machine != node.machine);
            let partners =
                others.clone().filter(|it| one_rack || it.site().rack != node.site().rack);
            let mut partners: Vec<_> = partners.take(PARTNERS).collect();
            if !one_rack {
                extend_to_two_racks(&mut partners, others);
            }
            if !partners.iter().map(|partner| &partner.node).eq(&session.partners) {
                session.partners = partners.iter().map(|partner| partner.node).collect();
                let partners = partners.into_iter().map(|&partner| partner.clone()).collect();
                self.order(node.node.id, Order::Partners(partners));
            }
        }
    }

    /// The nodes whose ids start with the same bits are a group, and the first steady one is its proxy.
    /// So a node that joins or leaves changes at most its own group's.
    fn send_proxies(&mut self, up: &[&NodeInfo]) {
        let group_count = up.len() / NODES_PER_PROXY;
        let bits = group_count.max(MIN_PROXIES).ilog2();
        let prefix = |info: &NodeInfo| u64::from_be_bytes(info.node.id.0) >> (u64::BITS - bits);
        for group in up.chunk_by(|a, b| prefix(a) == prefix(b)) {
            let first = group.iter().find(|it| !it.is_transient).unwrap_or(&group[0]);
            let proxy = (group_count >= MIN_PROXIES).then_some(first.node.address);
            for member in group {
                let Some(session) = self.session_mut(member.node.id) else { continue };
                if session.proxy.replace(proxy) != Some(proxy) {
                    self.order(member.node.id, Order::Proxy(proxy));
                }
            }
        }
    }
}

/// A draining or transient node keeps no copy, so its partners alone must have disks in two racks.
fn extend_to_two_racks<'a, 'n>(
    partners: &mut Vec<&'a &'n NodeInfo>,
    others: impl Iterator<Item = &'a &'n NodeInfo>,
) {
    let storing = partners.iter().filter(|it| it.disk_bytes > 0);
    let mut racks = BTreeSet::from_iter(storing.map(|&it| it.site().rack));
    let missing = 2_usize.saturating_sub(racks.len());
    let further = others.filter(|&it| it.disk_bytes > 0 && racks.insert(it.site().rack));
    partners.extend(further.take(missing));
}
