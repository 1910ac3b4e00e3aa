//! Gives each node a few others to keep second copies on, so that none needs the whole roster.

use kiln_protocol::session::Order;
use kiln_types::NodeInfo;

use super::Leader;

const PARTNERS: usize = 8;

impl Leader {
    /// Partners follow a node in order of id, which is a hash. So every node is a partner of as many
    /// as it has, and one that joins or leaves changes only a few lists.
    pub(super) fn send_partners(&mut self, up: &[&NodeInfo]) {
        let one_machine = up.windows(2).all(|pair| pair[0].machine == pair[1].machine);
        for (index, node) in up.iter().enumerate() {
            let contact = self.contacts.get_mut(&node.node.id);
            let Some(session) = contact.and_then(|it| it.session.as_mut()) else { continue };
            let following = up[index + 1..].iter().chain(&up[..index]);
            let partners = following.filter(|other| one_machine || other.machine != node.machine);
            let partners: Vec<_> = partners.take(PARTNERS).collect();
            if !partners.iter().map(|partner| &partner.node).eq(&session.partners) {
                session.partners = partners.iter().map(|partner| partner.node).collect();
                let partners = partners.into_iter().map(|&partner| partner.clone()).collect();
                self.order(node.node.id, Order::Partners(partners));
            }
        }
    }
}
