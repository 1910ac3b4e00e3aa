//! Writing, persisting, reading, put and get, with nothing going wrong.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
};

use futures::TryStreamExt;
use kiln_files::LocalFiles;
use kiln_store::Durability;
use kiln_types::{Home, Item, TreeEntry};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_persisted_blob_reads_back_by_range_once_its_writer_is_dead() {
    for len_bytes in [0, 4096, 4097, 256 << 10, 300 << 10, 20 * MIB] {
        let mut rig = Rig::new(4, QUICK);
        let (scratch, bytes) = (rig.store(0).scratch(), data(1, len_bytes));
        let unsaved = write(&scratch, &bytes).await;
        assert!(rig.store(0).read(&unsaved, 0..u64::MAX).await.unwrap() == bytes);
        let (objects, receipts) = scratch.persist(&[unsaved], Durability::Result).await.unwrap();
        assert_eq!(receipts.is_empty(), matches!(objects[0].home, Home::Inline(_)));
        assert!(receipts.iter().all(|receipt| receipt.holders.len() >= 2));
        rig.stop(0);
        for index in 1..4 {
            let (start, end) = (len_bytes / (index + 1), len_bytes / index);
            let read = rig.store(index).read(&objects[0], start as u64..end as u64).await;
            assert!(read.unwrap() == bytes[start..end]);
        }
        let borrower = rig.store(1).scratch();
        let passed_down = borrower.persist(&objects, Durability::Arguments).await;
        assert_eq!(passed_down, Ok((objects.clone(), vec![])));
        let (returned, renewed) = borrower.persist(&objects, Durability::Result).await.unwrap();
        assert_eq!(
            (returned[0].handle, renewed.is_empty()),
            (objects[0].handle, receipts.is_empty())
        );
        let dead = rig.info(0).node;
        assert!(renewed.iter().all(|it| it.holders.len() >= 2 && !it.holders.contains(&dead)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_is_found_by_its_handle_and_gets_three_holders_whoever_wrote_it() {
    let rig = Rig::new(5, QUICK);
    let (child, parent) = (rig.store(0).scratch(), rig.store(1).scratch());
    let theirs = write(&child, &data(1, 50_000)).await;
    let (mut objects, _) = child.persist(&[theirs], Durability::Result).await.unwrap();
    objects.push(write(&parent, &data(1, 10)).await);
    parent.persist(&objects, Durability::Output).await.unwrap();
    for object in objects {
        let read = rig.client().read(&object.handle.into(), 0..u64::MAX).await.unwrap();
        assert!(read == data(1, object.handle.len_bytes as usize));
    }
    eventually("three copies of each", async || rig.total(|it| it.packs) >= 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_survives_put_and_get_and_a_task_makes_the_same_tree() {
    let (rig, dir) = (Rig::new(1, QUICK), tempfile::tempdir().unwrap());
    let (from, to) = (dir.path().join("from"), dir.path().join("to"));
    fs::create_dir_all(from.join("empty")).unwrap();
    fs::write(from.join("big"), data(1, 5 * MIB)).unwrap();
    fs::write(from.join("run"), "").unwrap();
    fs::set_permissions(from.join("run"), fs::Permissions::from_mode(0o755)).unwrap();
    symlink("../outside", from.join("link")).unwrap();
    let client = rig.client();
    let task = tokio::spawn(async move {
        let stored = LocalFiles::new(&client).put_path(&from, |_| {}).await.unwrap();
        LocalFiles::new(&client).get(&stored.object.handle.into(), &to, |_| {}).await.unwrap();
        assert_eq!(
            LocalFiles::new(&client).put_path(&to, |_| {}).await.unwrap().object.handle,
            stored.object.handle
        );
        assert!(LocalFiles::new(&client).get(&stored.object, &to, |_| {}).await.is_err());
        let entries = client.list(&stored.object, None, 10).await.unwrap();
        assert_eq!(client.put_tree(entries).await.unwrap().object.handle, stored.object.handle);
        stored.object
    });
    let (tree, scratch) = (task.await.unwrap(), rig.store(0).scratch());
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    let entries = [
        ("run", Item::File { object: write(&scratch, b"").await, executable: true }),
        ("big", Item::File { object: write(&scratch, &data(1, 5 * MIB)).await, executable: false }),
        ("link", Item::Symlink("../outside".into())),
        ("empty", Item::Folder(scratch.make_tree(vec![]).await.unwrap())),
    ];
    let entries = entries.map(|(name, item)| TreeEntry { name: name.into(), item });
    assert_eq!(scratch.make_tree(entries.into()).await.unwrap().handle, tree.handle);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_file_of_a_huge_folder_opens_without_the_listing_and_pages_cover_it_once() {
    let rig = Rig::new(12, QUICK);
    let scratch = rig.store(0).scratch();
    let mut entries = Vec::new();
    for index in 0..50_000 {
        let item =
            Item::File { object: write(&scratch, &data(index, 20)).await, executable: false };
        entries.push(TreeEntry { name: format!("{index:05}"), item });
    }
    let item = Item::Folder(scratch.make_tree(entries).await.unwrap());
    let tree = scratch.make_tree(vec![TreeEntry { name: "src".into(), item }]).await.unwrap();
    let tree = scratch.persist(&[tree], Durability::Result).await.unwrap().0.remove(0);

    let reader = (0..12).map(|index| rig.store(index)).min_by_key(|it| it.stats().packs).unwrap();
    let found = reader.lookup(&tree, "src/31337").await.unwrap();
    let Some(TreeEntry { item: Item::File { object, .. }, .. }) = found else { panic!() };
    assert_eq!(reader.stream(&object, 0..20).try_next().await, Ok(Some(data(31337, 20))));
    assert!(reader.stats().fetched_bytes < 20_000);
    for absent in ["src/3133", "src/31337/x", "src/../src", "zzz", ""] {
        assert_eq!(reader.lookup(&tree, absent).await, Ok(None));
    }
    let Item::Folder(src) = reader.list(&tree, None, 9).await.unwrap().remove(0).item else {
        panic!()
    };
    let mut names = Vec::<String>::new();
    while let page = reader.list(&src, names.last().map(|it| &**it), 777).await.unwrap()
        && !page.is_empty()
    {
        names.extend(page.into_iter().map(|entry| entry.name));
    }
    assert!(names.into_iter().eq((0..50_000).map(|index| format!("{index:05}"))));
}

#[tokio::test]
async fn a_node_s_calls_work_on_a_thread_with_no_runtime() {
    let rig = Rig::new(5, QUICK);
    let big = rig.client().put_bytes(data(1, 9 * MIB)).await.unwrap().object;
    let (store, (done, outcome)) = (rig.store(4).clone(), tokio::sync::oneshot::channel());
    let work = async move {
        let reads = [(store.admit("ada", &big).await.unwrap().unwrap(), 0..u64::MAX)];
        store.read_ahead().start(&reads).await;
        assert_eq!(store.near(&reads, 0).await[0].1, 9 << 20);
        let scratch = store.scratch();
        let object = write(&scratch, &store.read(&big, 9..900_000).await.unwrap()).await;
        let item = Item::File { object, executable: false };
        let tree = scratch.make_tree(vec![TreeEntry { name: "a".into(), item }]).await.unwrap();
        assert_eq!(
            store.list(&tree, None, 9).await.unwrap().pop(),
            store.lookup(&tree, "a").await.unwrap()
        );
        done.send(scratch.persist(&[tree], Durability::Output).await).unwrap();
    };
    std::thread::spawn(|| futures::executor::block_on(work));
    outcome.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_put_cuts_as_a_task_does_however_its_bytes_arrive() {
    let rig = Rig::new(1, QUICK);
    for len_bytes in [0, 1, MIB / 4, MIB / 4 + 1, 4 * MIB, 4 * MIB + 1, 13 * MIB] {
        let bytes = data(1, len_bytes);
        let expected = write(&rig.store(0).scratch(), &bytes).await.handle;
        let (start, end) = (bytes.slice(..len_bytes / 3), bytes.slice(len_bytes / 3..));
        let source = std::io::Read::chain(std::io::Cursor::new(start), std::io::Cursor::new(end));
        assert_eq!(rig.client().put_stream(source, |_| {}).await.unwrap().object.handle, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_put_of_a_large_file_stores_nothing_more() {
    let rig = Rig::new(1, QUICK);
    let put = async || {
        rig.client().put_bytes(data(1, 3 * MIB)).await.unwrap();
        rig.store(0).flush_reports().await;
        rig.store(0).stats().packs
    };
    assert_eq!(put().await, put().await, "it was stored again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_hides_a_table_of_hard_links_and_nothing_else_of_that_name() {
    use kiln_format::hard_links::{TABLE, entries, tables};

    let rig = Rig::new(3, QUICK);
    let scratch = rig.store(0).scratch();
    let is_hidden = async |inside: Vec<TreeEntry>| {
        let item = Item::Folder(scratch.make_tree(inside).await.unwrap());
        let tree = scratch.make_tree(vec![TreeEntry { name: TABLE.into(), item }]).await.unwrap();
        rig.store(0).list(&tree, None, 9).await.unwrap().is_empty()
    };
    let rows = entries(tables([(0..500).map(|it| it.to_string()).collect()]).remove("").unwrap());
    assert!(is_hidden(rows.clone()).await);
    assert!(is_hidden(rows[1..].to_vec()).await, "a build removes a row, and leaves its path");
    assert!(!is_hidden(Vec::new()).await);
    let [empty, text] =
        [write(&scratch, b"").await, write(&scratch, b"mine").await].map(Item::from);
    for item in [empty, text, Item::Symlink("mine".into())] {
        let own = TreeEntry { name: "notes".into(), item };
        assert!(!is_hidden([rows.clone(), vec![own]].concat()).await);
    }
}
