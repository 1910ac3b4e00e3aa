//! Blobs, trees and published names.

use crate::fake::{
    Farm,
    Mention::{Blob, Tree},
    failure,
    host::DataCall,
    object, value,
};

fn pattern(len_bytes: u64) -> Vec<u8> {
    (0..len_bytes).map(|i| (i % 251) as u8).collect()
}

#[tokio::test]
async fn blobs_stream_in_and_out_unchanged() {
    let farm = Farm::new();
    for len_bytes in [0, 1, 65_536, 9_000_001] {
        let written = object(farm.run("write_pattern", (len_bytes,)).await);
        assert_eq!(written, farm.store.put(pattern(len_bytes)));
        assert_eq!(object(farm.run_with("copy", (Blob(0),), &[&written]).await), written);
    }
}

#[tokio::test]
async fn a_range_is_cut_off_at_the_end_and_nothing_outside_it_is_read() {
    let (farm, bytes) = (Farm::new(), pattern(3_000_000));
    let blob = farm.store.put(bytes.clone());
    for (start, end, expected) in
        [(7, 20, &bytes[7..20]), (2_999_990, u64::MAX, &bytes[2_999_990..]), (9, 3, &[])]
    {
        let read = farm.run_with("read_range", (Blob(0), start, end), &[&blob]).await;
        assert_eq!(value::<Vec<u8>>(read), expected);
    }
    let (host, spec) =
        (farm.host(), farm.spec("sum_range", (Blob(0), 5, 2_000_005), &[&blob]).await);
    let sum: u64 = value(host.run(spec).await.unwrap());
    assert_eq!(sum, bytes[5..2_000_005].iter().map(|&byte| u64::from(byte)).sum::<u64>());
    let record = host.record.lock();
    assert_eq!(record.read_bytes, 2_000_000);
    let hints = Vec::from_iter(record.data_calls.iter().filter_map(|call| match call {
        DataCall::Hint(range) => Some(range.clone()),
        _ => None,
    }));
    assert!(hints.windows(2).all(|pair| pair[0].end == pair[1].start));
    assert_eq!(hints.last().unwrap().end, 2_000_005);
}

#[tokio::test]
async fn reads_that_are_awaited_together_are_hinted_at_first_and_others_are_not() {
    let farm = Farm::new();
    let names = Vec::from_iter((0..100).map(|number| format!("{number:02}")));
    let files = Vec::from_iter(names.iter().map(|name| (name, "a")));
    let tree = object(farm.run("make_tree", (files,)).await);
    let calls = async |spec| {
        let host = farm.host();
        assert_eq!(value::<u64>(host.run(spec).await.unwrap()), 100 * u64::from(b'a'));
        host.record.lock().data_calls.clone()
    };
    let reads = vec![DataCall::Read; 100];
    assert_eq!(calls(farm.spec("sum_files", (Tree(0), 1), &[&tree]).await).await, reads);

    let together = calls(farm.spec("sum_at_once", (Tree(0), &names), &[&tree]).await).await;
    let paths = Vec::from_iter(names[1..].iter().cloned().map(DataCall::PathHint));
    assert_eq!(together, [paths, vec![DataCall::Hint(0..1); 100], reads].concat());
}

#[tokio::test]
async fn a_reader_seeks_both_ways_and_past_the_end() {
    let (farm, bytes) = (Farm::new(), pattern(1_000_000));
    let blob = farm.store.put(bytes.clone());
    let offsets = [5, 6, 2, 49_999, 50_000, 50_001, 999_999, 1_000_000, 7_000_000, 0, 131_072];
    let found: Vec<Option<u8>> = value(farm.run_with("seek", (Blob(0), offsets), &[&blob]).await);
    assert_eq!(found, offsets.map(|offset: usize| bytes.get(offset).copied()));
}

#[tokio::test]
async fn a_spawn_carries_its_hints() {
    let farm = Farm::new();
    let (host, blob) = (farm.host(), farm.store.put(vec![1; 25]));
    let sum = host.run(farm.spec("sum_parts", (Blob(0), 10), &[&blob]).await).await.unwrap();
    assert_eq!(value::<u64>(sum), 25);
    let spawned = &host.record.lock().spawned;
    let hints: Vec<_> = spawned.iter().map(|spec| spec.reads[0].range.clone()).collect();
    assert_eq!(hints, [0..10, 10..20, 20..25]);
}

#[tokio::test]
async fn a_lost_blob_is_an_error_that_names_it() {
    let farm = Farm::new();
    let blob = farm.store.put("gone");
    farm.store.lose(&blob);
    let failed = failure(farm.run_with("read_text", (Blob(0),), &[&blob]).await);
    assert!(failed.message.contains(&blob.handle.to_string()), "{failed}");
}

#[tokio::test]
async fn an_ordinary_crate_works() {
    let farm = Farm::new();
    let blob = farm.store.put(pattern(2_500_000));
    let small = object(farm.run_with("deflate", (Blob(0),), &[&blob]).await);
    assert!(small.handle.len_bytes < 100_000);
    assert_eq!(object(farm.run_with("inflate", (Blob(0),), &[&small]).await), blob);
}

#[tokio::test]
async fn trees_keep_folders_executable_bits_and_symlinks() {
    let farm = Farm::new();
    let files = [("z", "last"), ("bin/run", "#!sh"), ("bin/deep/a", "text"), ("link", "->z")];
    let tree = object(farm.run("make_tree", (files,)).await);
    let listed: Vec<String> = value(farm.run_with("list_tree", (Tree(0),), &[&tree]).await);
    assert_eq!(listed, ["bin/", "bin/deep/", "bin/deep/a", "bin/run*", "link -> z", "z"]);
    let read = async |path| farm.run_with("read_file", (Tree(0), path), &[&tree]).await;
    assert_eq!(value::<String>(read("bin/deep/a").await), "text");
    assert!(failure(read("bin/none").await).message.contains("no file"));
    assert!(failure(read("bin/../z").await).message.contains("not a relative path"));
}

#[tokio::test]
async fn a_listing_spans_pages() {
    let farm = Farm::new();
    let names: Vec<_> = (0..2500).map(|i| format!("{i:04}")).collect();
    let files: Vec<_> = names.iter().map(|name| (name, name)).collect();
    let tree = object(farm.run("make_tree", (files,)).await);
    assert_eq!(value::<Vec<String>>(farm.run_with("list_tree", (Tree(0),), &[&tree]).await), names);
}

#[tokio::test]
async fn names_that_could_escape_a_folder_are_refused() {
    let farm = Farm::new();
    for name in ["..", "a/../b", "/etc", "", "a\0"] {
        failure(farm.run("make_tree", ([(name, "")],)).await);
        failure(farm.run("publish_text", (name, "")).await);
    }
    let twice = failure(farm.run("make_tree", ([("a", ""), ("a/b", "")],)).await);
    assert!(twice.message.contains("two entries"));
}

#[tokio::test]
async fn a_folder_that_could_pass_for_a_table_of_hard_links_is_refused() {
    let farm = Farm::new();
    let refusal = failure(farm.run("make_tree", ([("a/.kiln-hard-links/b", "")],)).await);
    assert!(refusal.message.contains(".kiln-hard-links"));
    object(farm.run("make_tree", ([(".kiln-hard-links/.kiln-hard-links", "mine")],)).await);
}

#[tokio::test]
async fn the_designs_example_publishes_its_game() {
    let farm = Farm::new();
    let tree = object(farm.run("make_tree", ([("a", "ki"), ("b/c", "ln")],)).await);
    let host = farm.host();
    let game = object(host.run(farm.spec("release", (Tree(0),), &[&tree]).await).await.unwrap());
    assert_eq!(game, farm.store.put("KILN"));
    assert_eq!(host.record.lock().published, [("game.pak".into(), game)]);
}
