//! Gives each node a few others to keep second copies on, and a proxy for its small reads, so that
//! none needs the whole roster.

use kiln_protocol::session::Order;
use kiln_types::{Durability, NodeInfo, PartnerRing, Partners};

use super::Sessions;

/// On average a proxy serves between this many nodes and twice as many.
const NODES_PER_PROXY: usize = 32;
/// In a smaller cluster, each node is soon connected to all the others anyway.
const MIN_PROXIES: usize = 4;

impl Sessions {
    pub(in crate::leader) fn send_partners(&mut self, up: &[&NodeInfo], durability: Durability) {
        self.send_proxies(up);
        let ring = PartnerRing::new(up);
        for node in up {
            let Some(session) = self.session_mut(node.node.id) else { continue };
            let partners = ring.partners_of(node);
            let now = (partners.iter().map(|partner| partner.node).collect(), durability.clone());
            if now != session.partners {
                session.partners = now;
                let nodes = partners.into_iter().cloned().collect();
                self.order(
                    node.node.id,
                    Order::Partners(Partners { nodes, durability: durability.clone() }),
                );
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
