//! Keeping strangers out of a running cluster, and users within their bounds.

mod audit;
mod doubts;
mod faraway;
mod floods;
mod joining;
mod methods;
mod raw;
mod revoking;
mod secrets;

use std::{net::SocketAddr, path::Path};

use kiln_client::{Client, Settings, resolve};
use kiln_net::Credential;

use crate::harness::{Cluster, words};

const NODES: [&str; 3] = ["n0", "n1", "n2"];

/// Someone who was added to a cluster.
struct Person {
    /// What they would point `KILN_CLUSTER` at.
    dir: String,
    credential: Credential,
}

impl Person {
    async fn connect(&self) -> Client {
        Client::connect(Settings::read(Path::new(&self.dir), None).unwrap()).await.unwrap()
    }
}

/// `args` are a name, and perhaps flags.
fn add_user(cluster: &Cluster, args: &str) -> Person {
    let dir = cluster.path(&format!("person-{}", rand::random::<u64>()));
    cluster.kiln(&words(&format!("cluster add-user {args} -o {dir}"))).ok();
    Person { credential: Settings::read(Path::new(&dir), None).unwrap().credential, dir }
}

fn address(cluster: &Cluster, node: &str) -> SocketAddr {
    resolve(&cluster.node(node).address).unwrap()
}

fn credential_of(cluster: &Cluster, node: &str) -> Credential {
    Credential::load(&cluster.node(node).config.with_file_name("credential.pem")).unwrap()
}
