//! Whatever is done to a host's files, it gives true values or none, and goes on to store more.

use std::{
    env, fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{self, Command},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::{Rig, count, entries, wait_until};

const SEED_VARIABLE: &str = "KILN_DAMAGE_SEED";
const SURVIVED: i32 = 42;
/// More than a memtable, so that there are tables as well as a journal.
const VALUES: u32 = 5_000;
const VALUE_BYTES: usize = 4_000;

/// Each seed has its own process, since a panic in one database discards all that are in its process.
#[test]
fn a_damaged_database_gives_misses_and_then_works_again() {
    if let Ok(seed) = env::var(SEED_VARIABLE) {
        tokio::runtime::Runtime::new().unwrap().block_on(damage_and_recover(seed.parse().unwrap()));
    }
    let seed_count = env::var("KILN_DAMAGE_SEEDS").map_or(16, |count| count.parse().unwrap());
    for seeds in Vec::from_iter(0..seed_count).chunks(8) {
        let spawn = |seed: &u64| {
            let mut child = Command::new(env::current_exe().unwrap());
            child.args(["a_damaged_database", "--nocapture"]).env(SEED_VARIABLE, seed.to_string());
            (*seed, child.stdout(process::Stdio::null()).spawn().unwrap())
        };
        for (seed, mut child) in Vec::from_iter(seeds.iter().map(spawn)) {
            assert_eq!(child.wait().unwrap().code(), Some(SURVIVED), "seed {seed}");
        }
    }
}

async fn damage_and_recover(seed: u64) -> ! {
    let mut rig = Rig::start(1, 1 << 30);
    rig.kv.put("ada", entries(0..VALUES, VALUE_BYTES)).await;
    let dir = rig.nodes[0].dir.clone();
    let is_table = |path: &PathBuf| path.to_string_lossy().contains("/1/tables/");
    wait_until("a table is written", async || files(&dir).iter().any(is_table)).await;
    rig.stop(0);
    let is_unlocked = |path: &PathBuf| fs::File::open(path).is_ok_and(|it| it.try_lock().is_ok());
    wait_until("it is closed", async || files(&dir).iter().all(is_unlocked)).await;

    let rng = &mut SmallRng::seed_from_u64(seed);
    for _ in 0..rng.random_range(1..4) {
        let files = files(&dir);
        damage(&files[rng.random_range(..files.len())], rng);
    }
    rig.restart(0);
    count(&rig.kv, "ada", 0..VALUES).await;
    wait_until("it stores values again", async || {
        rig.kv.put("ada", entries(0..VALUES, VALUE_BYTES)).await;
        count(&rig.kv, "ada", 0..VALUES).await == VALUES as usize
    })
    .await;
    _ = fs::remove_dir_all(dir.parent().unwrap());
    process::exit(SURVIVED)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths.into_iter().flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }).collect()
}

fn damage(path: &Path, rng: &mut SmallRng) {
    let file = fs::File::options().write(true).open(path).unwrap();
    let len_bytes = file.metadata().unwrap().len();
    // A file's structure is mostly at its two ends.
    let near_an_end = rng.random_range(..=len_bytes.min(600));
    let places = [near_an_end, len_bytes - near_an_end, rng.random_range(..=len_bytes)];
    let offset = places[rng.random_range(..places.len())];
    match rng.random_range(0..6) {
        0 => fs::remove_file(path).unwrap(),
        1 => file.set_len(offset).unwrap(),
        2 => file.write_all_at(&[0; 512], offset).unwrap(),
        3 => file.write_all_at(&rng.random::<[u8; 32]>(), offset).unwrap(),
        _ => file.write_all_at(&[rng.random()], offset).unwrap(),
    }
}
