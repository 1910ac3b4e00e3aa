//! A record matches other inputs exactly when the command would have seen the same.

use std::{ops::Range, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_format::times::{PathKey, row};
use kiln_native::{Error, Source, SourceError};
use kiln_observation::Checker;
use kiln_types::{Item, Object, TreeEntry};
use tokio::sync::Notify;

use crate::{Job, store::Store};

tests![
    a_name_that_is_not_utf8_is_listed_as_missing,
    a_record_has_all_that_any_process_looked_for_and_no_more,
    a_record_has_what_was_moved_linked_removed_or_reached_from_another_mount,
    a_compile_depends_on_headers_that_it_did_not_find,
    the_loader_that_the_kernel_opens_is_recorded,
    what_kind_a_mount_is_counts_as_observed,
    a_time_from_a_table_is_shown_and_recorded,
    a_failure_of_the_store_is_never_a_result,
];

/// Whether the record of a job holds when its object at `position` is replaced by each of `others`.
pub async fn matches(job: Job, position: usize, others: Vec<Object>) -> Vec<bool> {
    // The second run finds the kernel's caches warm.
    job.clone().succeed().await;
    let record = job.clone().succeed().await.recorder.record();
    let mut verdicts = Vec::new();
    for other in others {
        let mut objects = job.objects.clone();
        objects[position] = other;
        let checker = Checker::new(job.store.clone());
        let replayed = checker.replay(&record, objects.into_iter().enumerate().collect()).await;
        verdicts.push(replayed.unwrap().fingerprint() == record.fingerprint());
    }
    verdicts
}

/// Each edit is a path, its new text, and whether a result must still be reused after it.
async fn check(files: &[(&str, &str)], script: &str, edits: &[(&str, &str, bool)]) {
    let job = Job::start().await.files(files).sh(script);
    let edited = edits.iter().map(|&(path, text, _)| {
        let others = files.iter().copied().filter(|it| it.0 != path);
        job.store.tree(&Vec::from_iter(others.chain([(path, text)])))
    });
    let verdicts = matches(job.clone(), 1, edited.collect()).await;
    for (edit, is_reused) in edits.iter().zip(verdicts) {
        assert_eq!(is_reused, edit.2, "{edit:?}");
    }
}

async fn a_record_has_all_that_any_process_looked_for_and_no_more() {
    let files = [
        ("read", "1"),
        ("unread", "1"),
        ("sized", "1"),
        ("listed/a", "1"),
        ("passed/a", "1"),
        ("link", "-> passed/a"),
        ("script", "#!/src/interpreter"),
        ("interpreter", "#!/bin/true"),
    ];
    let script = "(sh -c 'cat read & wait'); [ ! -e absent ]; [ -s sized ]; echo listed/*; cat link
                  ./script; mktemp";
    let edits = [
        ("read", "1", true),
        ("read", "2", false),
        ("read", "#!", false),
        ("unread", "2", true),
        ("new", "", true),
        ("absent", "", false),
        ("sized", "", false),
        ("listed/a", "2", true),
        ("listed/b", "", false),
        ("passed/a", "2", false),
        ("passed/b", "", true),
        ("link", "-> read", false),
        ("interpreter", "#!/bin/false", false),
    ];
    check(&files, script, &edits).await;
}

async fn a_record_has_what_was_moved_linked_removed_or_reached_from_another_mount() {
    let deep = format!("{}f", "d/".repeat(70));
    let names = ["moved/in/f", "linked", "gone/f", "empty/f", "through", "hidden/f", "x", &deep];
    let files = Vec::from_iter(names.map(|it| (it, "1")));
    let script = format!(
        "mv moved /out; ln linked link; rm -r gone empty/f; rmdir empty; cat hidden/up {deep}
         echo >made; mkdir folder; cat x/y 2>&- || true"
    );
    let job = Job::start().await.files(&files).sh(&script);
    let job = job.clone().mount("/src/hidden", job.store.tree(&[("up", "-> ../through")]));
    let edited = |path: &str| {
        let others = files.iter().copied().filter(|it| !Path::new(path).starts_with(it.0));
        job.store.tree(&Vec::from_iter(others.chain([(path, "2")])))
    };
    let seen = "moved/in/f moved/in/new linked link gone/new empty/new through made folder/f x/y";
    let others = Vec::from_iter(seen.split(' ').chain([&*deep, "hidden/f"]).map(edited));
    let expected = [vec![false; others.len() - 1], vec![true]].concat();
    assert_eq!(matches(job.clone(), 1, others).await, expected);
}

async fn a_compile_depends_on_headers_that_it_did_not_find() {
    let files = [("a.c", "#include <a.h>"), ("first/other.h", ""), ("second/a.h", "int a;")];
    let edits = [
        ("first/a.h", "", false),
        ("second/a.h", "int b;", false),
        ("first/other.h", "int c;", true),
        ("b.c", "", true),
    ];
    check(&files, "gcc -Ifirst -Isecond -c a.c", &edits).await;
}

async fn the_loader_that_the_kernel_opens_is_recorded() {
    let job = Job::start().await.files(&[("a.c", "int main() {}")]);
    let built = job.sh("gcc a.c -Wl,--dynamic-linker=/my/ld").succeed().await;
    let mut program = Vec::new();
    std::io::copy(&mut built.changes.open("src/a.out").unwrap(), &mut program).unwrap();
    let loader = job.store.tree(&[("ld", "-> /usr/bin/ld.so")]);
    let job =
        job.program(&["/a"]).mount("/my", loader.clone()).mount("/a", job.store.blob(program));
    let others = vec![loader, job.store.tree(&[("ld", "-> /elsewhere")])];
    assert_eq!(matches(job, 2, others).await, [true, false]);
}

async fn what_kind_a_mount_is_counts_as_observed() {
    let job = Job::start().await;
    let others = vec![job.store.tree(&[("a", "")]), job.store.blob("")];
    let job = job.sh("[ -d /m ]").mount("/m", job.store.tree(&[]));
    assert_eq!(matches(job, 1, others).await, [true, false]);
}

async fn a_time_from_a_table_is_shown_and_recorded() {
    let job = Job::start().await.files(&[("a", "same"), ("b", "same"), ("c", "same")]);
    let table = |rows: &[(&str, u64)]| {
        let rows =
            rows.iter().map(|&(name, ns)| row(PathKey::root().child("src").child(name), ns.into()));
        job.store.folder(rows.map(|it| (it.name, it.item)).collect())
    };
    // GCC takes equal headers with equal times for one file.
    let mut job = job.sh("stat -c %.9Y a; [ b -nt c -o c -nt b ]; touch new; [ new -nt b ]");
    job.command.mounts[1].times = Some(job.hold(table(&[("a", 1_000_000_007)])));
    assert_eq!(crate::printed(job.clone()).await, "1.000000007\n");
    let others = [("unseen", 1), ("b", 1), ("a", 1)].map(|it| table(&[("a", 1_000_000_007), it]));
    assert_eq!(matches(job, 2, others.into()).await, [true, false, false]);
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Fail,
    Panic,
    /// Only for a read.
    Shorten,
    Hang,
}

/// A store with a fault in every call about one object.
pub struct Faulty {
    store: Store,
    object: Object,
    fault: Fault,
    pub was_met: Notify,
}

impl Faulty {
    pub fn put_in(job: &mut Job, object: Object, fault: Fault) -> Arc<Self> {
        let this =
            Arc::new(Self { store: job.store.clone(), object, fault, was_met: Notify::new() });
        job.source = this.clone();
        this
    }

    /// Says whether to shorten the answer.
    async fn meet(&self, object: &Object) -> Result<bool, SourceError> {
        if *object != self.object {
            return Ok(false);
        }
        self.was_met.notify_one();
        match self.fault {
            Fault::Fail => Err("the disk is gone".into()),
            Fault::Panic => std::panic::resume_unwind(Box::new(())),
            Fault::Shorten => Ok(true),
            Fault::Hang => std::future::pending().await,
        }
    }
}

#[async_trait]
impl Source for Faulty {
    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<Item>, SourceError> {
        self.meet(tree).await?;
        self.store.lookup(tree, name).await
    }

    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, SourceError> {
        self.meet(tree).await?;
        self.store.list(tree, after, limit).await
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, SourceError> {
        let cut = usize::from(self.meet(blob).await?);
        Ok(self.store.read(blob, range).await?.slice(cut..))
    }
}

async fn a_failure_of_the_store_is_never_a_result() {
    let job = Job::start().await.files(&[("d/f", "text")]);
    let (folder, file) = (job.store.tree(&[("f", "text")]), job.store.blob("text"));
    let cases = [
        ("cat d/f", &file, Fault::Fail),
        ("cat d/f", &file, Fault::Shorten),
        ("cat d/f", &file, Fault::Panic),
        ("[ -e d/f ]", &folder, Fault::Fail),
        ("[ -e d/f ]", &folder, Fault::Panic),
        ("echo d/*", &folder, Fault::Fail),
    ];
    for (script, object, fault) in cases {
        let mut job = job.sh(&format!("{script} || true"));
        Faulty::put_in(&mut job, object.clone(), fault);
        assert!(matches!(job.try_run().await, Err(Error::Source(_))), "{script}, {fault:?}");
    }
    assert_eq!(crate::printed(job.sh("cat d/f")).await, "text");
}

async fn a_name_that_is_not_utf8_is_listed_as_missing() {
    let mut job = Job::start().await.files(&[("a", "")]).sh("[ ! -e $(printf 'a\\377') ]");
    job.command.lists_observed = true;
    let observed = job.succeed().await.observed.unwrap();
    assert!(str::from_utf8(&observed).unwrap().contains("\0msrc/a\u{fffd}\0"));
}
