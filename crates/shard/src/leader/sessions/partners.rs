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
    /// Partners follow a node in order of id, which is a hash. So every node is a partner of as many
    /// as it has, and one that joins or leaves changes only a few lists.
    pub(in crate::leader) fn send_partners(&mut self, up: &[&NodeInfo]) {
        self.send_proxies(up);
        let one_machine = up.windows(2).all(|pair| pair[0].machine == pair[1].machine);
        let one_rack = !Spread::possible_on(up.iter().copied()).spans_racks();
        for (index, node) in up.iter().enumerate() {
            let Some(session) = self.session_mut(node.node.id) else { continue };
            let following = up[index + 1..].iter().chain(&up[..index]);
            let others = following.filter(|other| one_machine || other.machine != node.machine);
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

    /// The nodes whose ids start with the same bits are a group, and the first of them is its proxy.
    /// So a node that joins or leaves changes at most its own group's.
    fn send_proxies(&mut self, up: &[&NodeInfo]) {
        let group_count = up.len() / NODES_PER_PROXY;
        let bits = group_count.max(MIN_PROXIES).ilog2();
        let prefix = |info: &NodeInfo| u64::from_be_bytes(info.node.id.0) >> (u64::BITS - bits);
        for group in up.chunk_by(|a, b| prefix(a) == prefix(b)) {
            let proxy = (group_count >= MIN_PROXIES).then_some(group[0].node.address);
            for member in group {
                let Some(session) = self.session_mut(member.node.id) else { continue };
                if session.proxy.replace(proxy) != Some(proxy) {
                    self.order(member.node.id, Order::Proxy(proxy));
                }
            }
        }
    }
}

/// A node that is draining keeps no copy itself, so its partners alone must have disks in two racks.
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
