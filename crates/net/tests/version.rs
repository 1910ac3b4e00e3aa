//! What a listener says to a peer of another release.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use kiln_net::{Peer, Role, Router, WIRE_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

#[tokio::test]
async fn a_listener_answers_another_wire_version_with_its_own_and_hangs_up() {
    let (mut near, far) = duplex(1024);
    near.write_all(&[&b"KILN"[..], &(WIRE_VERSION + 1).to_le_bytes()].concat()).await.unwrap();
    let peer = Peer { name: "n0".into(), role: Role::Node };
    let mut reply = Vec::new();
    let served = Arc::new(Router::default()).serve(far, peer);
    tokio::join!(served, near.read_to_end(&mut reply)).1.unwrap();
    assert!(reply.starts_with(&[&b"KILN"[..], &WIRE_VERSION.to_le_bytes()].concat()), "{reply:?}");
}
