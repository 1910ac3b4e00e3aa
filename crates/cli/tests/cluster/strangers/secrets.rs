//! Eve, a user with a client of her own making, looks for Ada's unannounced game.

use std::{fs, time::UNIX_EPOCH};

use kiln_catalog::{Answer, LiveNodes, Query, ShortCounts};
use kiln_client::Client;
use kiln_format::{Hash, RecordKind, chunk_hash};
use kiln_net::Lane;
use kiln_protocol::{
    CatalogRead, ExplainMisses, Submit,
    watch::{GetTasks, JobLookupError, ListJobs, Peek, PeekVia, Rerun, Select, WhyQueued},
};
use kiln_types::{Handle, Home, JobId, NodeId, PackId, ShardId};
use serde::Serialize;

use super::*;
use crate::harness::{PROBES, noise, text};

/// Every game has this file, so Eve has it too. It is the first in its pack.
const LICENCE: &[u8] = b"All rights reserved.";
const PLOT: &[u8] = b"The lighthouse keeper did it.";

struct Studio {
    cluster: Cluster,
    ada: Person,
    eve: Person,
    game: Handle,
    /// All of the game is in this pack.
    pack: PackId,
}

impl Studio {
    async fn start() -> Self {
        let cluster = Cluster::start();
        let [ada, eve] = ["ada", "eve"].map(|name| add_user(&cluster, name));
        cluster.write("game/LICENCE", LICENCE);
        cluster.write("game/plot.txt", PLOT);
        let stored = cluster.kiln(&["put", &cluster.path("game"), "--cluster", &ada.dir]).ok();
        let game = text(&stored["handle"]).parse().unwrap();
        let object = ada.connect().await.resolve(game).await.unwrap();
        let Home::Pack { pack, .. } = object.home else { panic!("{object:?}") };
        Self { cluster, ada, eve, game, pack }
    }

    /// The bytes of each node's answer to one of Eve's calls.
    async fn ask_every_node(&self, method: &str, request: &impl Serialize) -> Vec<u8> {
        let mut answers = Vec::new();
        for node in NODES {
            let to = address(&self.cluster, node);
            answers.extend(raw::call(&self.eve.credential, to, Lane::Bulk, method, request).await);
        }
        answers
    }

    fn secret_hashes(&self) -> [Hash; 2] {
        [self.game.hash, chunk_hash(PLOT)]
    }
}

/// The bytes of each shard's answer.
async fn ask_catalog(client: &Client, query: &Query) -> Vec<u8> {
    let mut answers = Vec::new();
    for shard in ShardId::all(client.leaders().shard_count()) {
        let answer = client.leaders().call(&CatalogRead { shard, query: query.clone() }).await;
        answers.extend(postcard::to_stdvec(&answer.unwrap()).unwrap());
    }
    answers
}

/// Its nodes hold nothing, so by this list every pack is short of copies.
async fn unknown_live_nodes(client: &Client) -> LiveNodes {
    let roster = client.leaders().members().await.unwrap();
    let mut nodes = Vec::from_iter(roster.into_iter().filter(|it| it.is_up()).map(|it| it.info));
    nodes.iter_mut().for_each(|info| info.node.id = NodeId(rand::random()));
    LiveNodes::of(&nodes)
}

fn count_short(live_nodes: &LiveNodes, after: Option<PackId>) -> Query {
    Query::CountShort {
        live_nodes: live_nodes.clone().into(),
        readable: live_nodes.clone().into(),
        after,
    }
}

fn contains(bytes: &[u8], secret: &[u8]) -> bool {
    bytes.windows(secret.len()).any(|window| window == secret)
}

#[tokio::test]
async fn the_catalog_lists_nothing_of_another_user() {
    let studio = Studio::start().await;
    let (eve, operator) = (studio.eve.connect().await, studio.cluster.client().await);
    let live_nodes = unknown_live_nodes(&eve).await;
    let listings = [
        Query::Scan { after: None },
        Query::Short { live_nodes: live_nodes.clone(), after: None },
        count_short(&live_nodes, None),
        Query::Surplus { live_nodes, after: None },
        Query::UserPins { after: None },
        Query::Pins { user: None, after: None },
        Query::Pins { user: Some("ada".into()), after: None },
    ];
    let shows_game = |it: &[u8]| contains(it, &studio.pack.0) || contains(it, &studio.game.hash);
    let mut leaks = Vec::new();
    for query in &listings {
        assert!(shows_game(&ask_catalog(&operator, query).await), "{query:?} finds nothing");
        leaks.extend(shows_game(&ask_catalog(&eve, query).await).then_some(query));
    }
    assert!(leaks.is_empty(), "{leaks:?}");
}

#[tokio::test]
async fn a_user_is_still_told_how_many_packs_are_short_of_copies() {
    let studio = Studio::start().await;
    let eve = studio.eve.connect().await;
    let (live_nodes, mut total) = (unknown_live_nodes(&eve).await, ShortCounts::default());
    for shard in ShardId::all(2) {
        let query = count_short(&live_nodes, Some(PackId([0xff; 16])));
        let answer = eve.leaders().call(&CatalogRead { shard, query }).await.unwrap();
        let Answer::Counts { counts, next: None } = answer else { panic!("{answer:?}") };
        total += counts;
    }
    assert_eq!(total, ShortCounts { short: 1, in_repair: 1, unreadable: 1, abandoned: 0 });
    assert_eq!(eve.store().count_short_packs().await.unwrap().unreadable, 0);
}

#[tokio::test]
async fn the_catalog_says_of_a_pack_only_where_it_is() {
    let studio = Studio::start().await;
    let query = Query::Inspect(vec![studio.pack]);
    let inspect = async |client: Client| {
        let read = CatalogRead { shard: studio.pack.shard(2), query: query.clone() };
        match client.leaders().call(&read).await.unwrap() {
            Answer::Scanned { mut packs, .. } => packs.remove(0),
            other => panic!("{other:?}"),
        }
    };
    let whole = inspect(studio.cluster.client().await).await;
    assert_eq!(whole.writer.as_deref(), Some("ada"));
    // With its digest, guesses at a small pack's content could be checked without asking.
    let shown = inspect(studio.eve.connect().await).await;
    assert_eq!((shown.digest, shown.size_bytes, shown.writer), ([0; 16], 0, None));
}

#[tokio::test]
async fn a_pack_s_id_and_one_of_its_files_lead_to_no_other_file() {
    let studio = Studio::start().await;
    let (pack, licence) = (studio.pack, chunk_hash(LICENCE));
    let fetch = (pack, RecordKind::Chunk, vec![licence, [0; 32]], 0u8, false);
    let answers = [
        studio.ask_every_node("store.describe", &pack).await,
        studio.ask_every_node("store.fingerprints", &(pack, licence)).await,
        studio.ask_every_node("store.fetch", &fetch).await,
    ];
    assert!(contains(&answers[2], LICENCE), "the calls are malformed");
    for (index, answer) in answers.iter().enumerate() {
        for hash in studio.secret_hashes() {
            assert!(!contains(answer, &hash[..8]), "answer {index} has a hash of Ada's");
        }
        assert!(!contains(answer, PLOT) && !contains(answer, b"plot.txt"));
    }
    // Without a hash from the pack there are no fingerprints either, against which to check guesses.
    assert!(contains(&answers[1], &pack.0));
    let refused = studio.ask_every_node("store.fingerprints", &(pack, [0u8; 32])).await;
    assert_eq!(refused, [0; NODES.len()]);
}

#[tokio::test]
async fn an_upload_shares_another_user_s_copies_of_the_files_that_it_has_too() {
    let Studio { cluster, ada, eve, .. } = &Studio::start().await;
    let engine = noise(12 << 20);
    for (game, person, own_file) in [("first", ada, PLOT), ("second", eve, LICENCE)] {
        cluster.write(&format!("{game}/engine"), &engine);
        cluster.write(&format!("{game}/story"), own_file);
        let stored = cluster.kiln(&["put", &cluster.path(game), "--cluster", &person.dir]).ok();
        let sent_bytes = stored["sent_bytes"].as_u64().unwrap();
        assert_eq!(sent_bytes < 10_000, game == "second", "{stored}");
        let got = cluster.path(&format!("got-{game}"));
        cluster.kiln(&["get", &text(&stored["handle"]), "-o", &got, "--cluster", &person.dir]).ok();
        assert!(fs::read(format!("{got}/engine")).unwrap() == engine);
    }
}

#[tokio::test]
async fn a_handle_gives_a_colleague_that_object_to_read_pin_and_build_with() {
    let Studio { cluster, ada, eve, game, .. } = &Studio::start().await;
    let as_eve = |line: &str| cluster.kiln(&words(&format!("{line} --cluster {}", eve.dir))).ok();
    assert_eq!(as_eve("pins")["pins"], serde_json::json!([]));
    as_eve(&format!("pin {game}"));
    let read = format!("read_file {game} plot.txt --cluster {}", eve.dir);
    assert_eq!(text(&cluster.result(&read)).as_bytes(), PLOT);

    // A result is given in the same way, even one that is small enough to be kept in its job.
    for len_bytes in [16, 100_000] {
        let made = cluster.result(&format!("write_noise 1 {len_bytes} --cluster {}", ada.dir));
        let got = cluster.path(&format!("got-{len_bytes}"));
        as_eve(&format!("get {} -o {got}", text(&made)));
        assert_eq!(fs::metadata(got).unwrap().len(), len_bytes);
    }
}

#[tokio::test]
async fn a_pin_says_what_was_put_by_whom_and_when_to_its_user_and_to_operators() {
    let began_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let Studio { cluster, ada, eve, game, .. } = &Studio::start().await;
    cluster.kiln(&["pin", &game.to_string(), "--cluster", &ada.dir]).ok();
    let label = format!("{}a gift", "é".repeat(1000));
    cluster.kiln(&["pin", &game.to_string(), "--label", &label, "--cluster", &eve.dir]).ok();
    let pins = |dir: &str| {
        let pins = cluster.kiln(&["pins", "--cluster", dir]).ok()["pins"].take();
        Vec::from_iter(pins.as_array().unwrap().iter().map(|pin| {
            assert_eq!(pin["bytes"], LICENCE.len() + PLOT.len());
            assert!(pin["pinned_unix_ms"].as_u64().unwrap() >= began_ms);
            (text(&pin["by"]), text(&pin["label"]))
        }))
    };
    let path = fs::canonicalize(cluster.path("game")).unwrap().display().to_string();
    let both = [("eve".into(), label[label.len() - 200..].into()), ("ada".into(), path)];
    assert_eq!(pins(cluster.dir.to_str().unwrap()), both);
    assert_eq!(pins(&eve.dir), both[..1]);
    assert_eq!(pins(&ada.dir), both[1..]);
}

#[tokio::test]
async fn no_question_about_another_user_s_job_is_answered() {
    let Studio { cluster, ada, eve, game, .. } = &Studio::start().await;
    let done = cluster.run(&format!("read_file {game} plot.txt --cluster {}", ada.dir)).ok();
    let live = cluster.submit(&format!("timer 1000000 --cluster {}", ada.dir));
    let client = eve.connect().await;
    let leaders = client.leaders();
    for job in [text(&done["job"]), live] {
        let job: JobId = job.parse().unwrap();
        let (task, node) = (job.root(), NodeId::from_name("n0"));
        let tasks = GetTasks { job, select: Select::WithLogs, since: 0, from: 0 };
        let rerun = Rerun { task, job: client.new_id_in("eve", job.shard(2)) };
        let refusals = [
            leaders.call(&tasks).await.unwrap().err(),
            leaders.call(&WhyQueued { task }).await.unwrap().err(),
            leaders.call(&ExplainMisses { task }).await.unwrap().err(),
            leaders.call(&PeekVia { job, node, peek: Peek(Vec::new()) }).await.unwrap().err(),
            leaders.call(&rerun).await.unwrap().err(),
        ];
        assert_eq!(refusals, [Some(JobLookupError::Forbidden); 5]);
        let list = ListJobs { shard: job.shard(2), user: Some("ada".into()), from: None };
        assert!(leaders.call(&list).await.unwrap().jobs.is_empty());
    }
    for command in ["jobs", "status", "storage", "usage", "pins"] {
        let shown = cluster.kiln(&words(&format!("{command} --cluster {}", eve.dir))).ok();
        let shown = shown.to_string();
        for secret in [&game.to_string()[5..21], "plot.txt", "read_file", "\"ada\""] {
            assert!(!shown.contains(secret), "`kiln {command}` shows {secret}: {shown}");
        }
    }
}

#[test]
fn asking_for_another_user_s_jobs_is_refused_and_not_answered_with_none() {
    let cluster = Cluster::start();
    let eve = add_user(&cluster, "eve");
    for command in [&["jobs"][..], &["delete", "--all"]] {
        let ask =
            |user| cluster.kiln(&[command, &["--user", user, "--cluster", &eve.dir]].concat());
        ask("ada").fails("forbidden");
        ask("eve").ok();
    }
}

#[tokio::test]
async fn a_page_of_jobs_does_not_end_with_another_user_s_id() {
    let Studio { cluster, ada, eve, .. } = &Studio::start().await;
    let (ada, shard) = (ada.connect().await, ShardId(0));
    let job =
        kiln_client::JobRequest::new(cluster.put(&PROBES).parse().unwrap(), "timer", &(1_000_000,));
    // More than a leader looks through for one page.
    let request = |()| job.as_ref().unwrap().request(ada.new_id_in("ada", shard));
    let submits = [(); 510].map(request).map(|submit| Submit { key: None, ..submit });
    let submit = async |submit: &Submit| ada.leaders().call(submit).await.unwrap().unwrap();
    let ids = futures::future::join_all(submits.iter().map(submit)).await;

    let (eve, mut from) = (eve.connect().await, None);
    loop {
        let page = eve.leaders().call(&ListJobs { shard, user: None, from }).await.unwrap();
        let bytes = postcard::to_stdvec(&page).unwrap();
        assert!(!ids.iter().any(|id| contains(&bytes, &id.0)), "{page:?}");
        match page.next {
            None => break,
            next => from = next,
        }
    }
}
