//! Rules that a cluster and the native stand-in must both keep. The same task runs on each.

use std::{io::Write, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{Either, select, try_join_all},
    stream::FuturesUnordered,
};
use kiln::{Blob, BlobWriter, Call, Content, ErrorKind, Result, Task, Tree};

use crate::{add, echo, fail};

const FOREVER: Duration = Duration::from_secs(3000);

#[kiln::task(caps(spawn, read, write, publish, log, clock))]
async fn rules() -> Result<()> {
    failures().await;
    capabilities().await?;
    joins_and_cancels().await?;
    reads_let_ends_and_timers_through().await?;
    writes().await?;
    objects().await
}

async fn reads_let_ends_and_timers_through() -> Result<()> {
    let blob = Blob::from_bytes(b"read for ever")?;
    let scan = || Box::pin(async move { while blob.read(0..1).await.is_ok() {} });
    assert!(matches!(select(kiln::spawn(add(1, 2)), scan()).await, Either::Left((Ok(3), _))));
    let timer = kiln::time::timer(Duration::from_millis(10));
    let mut both = FuturesUnordered::from_iter([
        timer.map(|()| true).left_future(),
        scan().map(|()| false).right_future(),
    ]);
    assert_eq!(both.next().await, Some(true));
    let mut child = kiln::spawn(add(3, 4));
    while (&mut child).now_or_never().is_none() {
        kiln::time::sleep(Duration::from_millis(1));
    }
    Ok(())
}

async fn kind_of<T>(task: impl IntoFuture<Output = Result<T>>) -> Option<ErrorKind> {
    task.await.err().map(|error| error.kind())
}

#[kiln::task(caps(log, write), logs = "100 B", writes = "100 B")]
async fn rule_breaker(way: String) -> String {
    match way.as_str() {
        "panic" => panic!("on purpose"),
        "log" => kiln::log!("{:85}", ""),
        "write" => _ = kiln::Blob::from_bytes(&[0; 101]),
        "hang" => std::future::pending().await,
        "result" => return "x".repeat(65_534),
        _ => kiln::log!("{:84}", ""),
    }
    "x".repeat(65_533)
}

async fn failures() {
    for (way, kind) in [
        ("panic", Some(ErrorKind::Panic)),
        ("log", Some(ErrorKind::LogLimit)),
        ("write", Some(ErrorKind::WriteLimit)),
        ("hang", Some(ErrorKind::Misuse)),
        ("result", Some(ErrorKind::Misuse)),
        ("just within the limits", None),
    ] {
        assert_eq!(kind_of(rule_breaker(way.into())).await, kind, "{way}");
    }
    assert_eq!(kind_of(rule_breaker("write".into()).write_bytes(101)).await, None);
    assert_eq!(fail("no".into()).retries(1).await.unwrap_err().to_string(), "`fail`: no");
    assert_eq!(kind_of(echo("x".repeat(65_533))).await, Some(ErrorKind::OversizedArguments));
    let missing = Call::<()>::named("missing", &[(); 0]);
    assert_eq!(kind_of(missing).await, Some(ErrorKind::UnknownEntrypoint));
    assert_eq!(kind_of(Call::<u64>::named("add", &("one", 2))).await, Some(ErrorKind::Error));
    assert_eq!(kind_of(rules().cache(true)).await, Some(ErrorKind::CachedPublisher));
}

/// Granting a capability is not having it.
#[kiln::task(grants(spawn, read, write, publish, log, clock))]
async fn overreach(cap: String, blob: Blob, task: Task<u64>) -> Result<()> {
    match cap.as_str() {
        "spawn" => _ = add(1, 2).await?,
        "join" => _ = task.await?,
        "read" => _ = blob.bytes().await?,
        "write" => _ = Blob::from_bytes(b"")?,
        "publish" => kiln::publish("name", &blob)?,
        "log" => kiln::log!("line"),
        "clock" => _ = kiln::time::monotonic(),
        _ => {}
    }
    Ok(())
}

#[kiln::task(caps(spawn))]
async fn overgrant() -> bool {
    kind_of(rule_breaker(String::new())).await == Some(ErrorKind::MissingCapability)
}

async fn capabilities() -> Result<()> {
    let (blob, task) = (Blob::from_bytes(b"bytes")?, kiln::spawn(add(1, 2)));
    for cap in ["spawn", "join", "read", "write", "publish", "log", "clock"] {
        let error = overreach(cap.into(), blob, task.clone()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Denied, "{error}");
        assert!(error.to_string().contains(&format!("needs the `{cap}` capability")), "{error}");
    }
    assert!(overgrant().await?);
    overreach("none".into(), blob, task).await
}

#[kiln::task(caps(clock))]
async fn dawdle() -> u64 {
    kiln::time::timer(FOREVER).await;
    0
}

#[kiln::task(caps(spawn))]
async fn successor(task: Task<u64>, cancels: bool) -> Result<u64> {
    if cancels {
        task.cancel();
    }
    Ok(task.await? + 1)
}

#[kiln::task(caps(spawn, clock), children = 1)]
async fn crowd() -> bool {
    let _first = kiln::spawn(dawdle());
    kind_of(add(1, 2)).await == Some(ErrorKind::TooManyChildren)
}

async fn joins_and_cancels() -> Result<()> {
    // More waiting tasks than there are slots.
    let last = (0..100).fold(kiln::spawn(add(0, 0)), |task, _| kiln::spawn(successor(task, false)));
    assert_eq!(last.await?, 100);
    let sums = try_join_all((0..100).map(|n| kiln::spawn(add(n, n)))).await?;
    assert!(sums.into_iter().eq((0..200).step_by(2)));
    assert!(crowd().await?);

    let slow = kiln::spawn(dawdle());
    let race = select(slow.clone(), kiln::time::timer(Duration::from_millis(20))).await;
    assert!(matches!(race, Either::Right(_)));
    assert_eq!(kind_of(successor(slow.clone(), true)).await, Some(ErrorKind::Misuse));
    slow.cancel();
    assert_eq!(kind_of(slow).await, Some(ErrorKind::Cancelled));
    Ok(())
}

#[kiln::task(caps(read, write), writes = "1 KiB")]
async fn store_with(tree: Tree, len_bytes: usize) -> Result<()> {
    let _open = (0..16).map(|_| BlobWriter::new()).collect::<Result<Vec<_>>>()?;
    let folder = kiln::fs::mount(&tree)?;
    std::fs::write(folder.join("new"), vec![1; len_bytes])?;
    kiln::fs::store_file(folder.join("new"))?;
    kiln::fs::store_folder(folder).map(drop)
}

#[kiln::task(caps(write), writes = "1 KiB")]
async fn name_often(blob: Blob, count: u32) -> Result<()> {
    Tree::from_paths((0..count).map(|number| (number.to_string(), blob))).map(drop)
}

async fn writes() -> Result<()> {
    let blob = Blob::from_bytes(&[7; 100_000])?;
    let tree = Tree::from_paths([("large", blob)])?;
    assert_eq!(kind_of(store_with(tree, 1)).await, None);
    assert_eq!(kind_of(store_with(tree, 2000)).await, Some(ErrorKind::WriteLimit));
    assert_eq!(kind_of(name_often(blob, 2)).await, None);
    assert_eq!(kind_of(name_often(blob, 1000)).await, Some(ErrorKind::WriteLimit));
    Ok(())
}

async fn objects() -> Result<()> {
    let bytes: Vec<_> = (0..1_000_000u32).map(|n| (n % 251) as u8).collect();
    let mut writer = BlobWriter::new()?;
    bytes.chunks(999).try_for_each(|piece| writer.write_all(piece))?;
    let blob = writer.finish()?;
    assert_eq!(blob, Blob::from_bytes(&bytes)?);
    assert_eq!(blob.read(999_990..2_000_000).await?, bytes[999_990..]);
    let writers: Vec<_> = (0..17).map(|_| BlobWriter::new()).collect();
    assert_eq!(writers.into_iter().flatten().count(), 16);

    let paths = [("b/c", blob.into()), ("a", Content::Symlink("b".into())), ("b/a", blob.into())];
    let tree = Tree::from_paths(paths)?;
    let names: Vec<_> = tree.walk().await?.into_iter().map(|entry| entry.name).collect();
    assert_eq!(names, ["a", "b", "b/a", "b/c"]);
    assert_eq!(tree.size_bytes(), 2_000_000);
    assert_eq!(tree.folder("b").await?, Tree::from_paths([("a", blob), ("c", blob)])?);
    assert_eq!(tree.file("b/c").await?, blob);
    assert_eq!((tree.get("a/c").await?, tree.get("b/c/d").await?), (None, None));
    assert!(tree.get("b/../a").await.is_err());
    assert!(Tree::from_paths([("..", blob)]).is_err());
    assert!(Tree::from_paths([("a", blob), ("a/b", blob)]).is_err());
    kiln::publish("once", &tree)?;
    assert!(kiln::publish("once", &blob).is_err() && kiln::publish("/a", &blob).is_err());
    Ok(())
}

#[cfg(test)]
mod tests {
    use kiln::testing::{attempts, published};

    use super::*;

    #[kiln::test]
    async fn the_stand_in_keeps_the_rules_that_a_cluster_does() -> Result<()> {
        rules().await?;
        assert_eq!(attempts("fail"), 2);
        assert_eq!(published().into_keys().collect::<Vec<_>>(), ["once"]);
        Ok(())
    }

    macro_rules! declare {
        ($name:ident, $returned:ty) => {
            #[kiln::task]
            async fn $name() -> $returned {
                Err(std::fmt::Error)
            }
        };
    }
    declare!(declared_by_a_macro, std::result::Result<u32, std::fmt::Error>);

    #[kiln::test]
    async fn a_task_that_a_macro_declared_fails_with_its_error() {
        assert_eq!(kind_of(declared_by_a_macro()).await, Some(ErrorKind::Error));
    }

    #[kiln::task]
    async fn catch(is_denied: bool) -> bool {
        let body = || if is_denied { kiln::log!("text") } else { panic!("on purpose") };
        std::panic::catch_unwind(body).is_err()
    }

    #[kiln::test]
    async fn a_task_cannot_catch_what_ends_a_guest() {
        assert_eq!(kind_of(catch(false)).await, Some(ErrorKind::Panic));
        assert_eq!(kind_of(catch(true)).await, Some(ErrorKind::Denied));
    }

    #[kiln::test]
    async fn only_a_file_that_was_mounted_executable_is_stored_so() -> Result<()> {
        let script = Content::File { blob: Blob::from_bytes(b"script")?, executable: true };
        let folder = kiln::fs::mount(&Tree::from_paths([("script", script)])?)?;
        std::fs::copy(folder.join("script"), folder.join("copy"))?;
        std::fs::rename(folder.join("script"), folder.join("moved"))?;
        let entries = kiln::fs::store_folder(&folder)?.entries().await?;
        let is_executable =
            |it: &kiln::Entry| matches!(it.content, Content::File { executable: true, .. });
        assert_eq!(Vec::from_iter(entries.iter().map(is_executable)), [false, true]);
        Ok(())
    }

    /// Publishes once `after` has ended.
    #[kiln::task(caps(join, write, publish))]
    async fn name(name: String, text: String, after: Option<Task<u64>>) -> Result<()> {
        if let Some(task) = after {
            _ = task.await;
        }
        kiln::publish(&name, &Blob::from_bytes(text.as_bytes())?)
    }

    #[kiln::task(caps(spawn, clock), grants(write, publish))]
    async fn linger() -> Result<u64> {
        name("below".into(), String::new(), None).await?;
        dawdle().await
    }

    #[kiln::test]
    async fn names_are_those_that_a_cluster_would_give() -> Result<()> {
        let lingering = kiln::spawn(linger());
        let first = kiln::spawn(name("twice".into(), "first".into(), Some(lingering.clone())));
        name("twice".into(), "second".into(), None).await?;
        while !published().contains_key("below") {
            kiln::time::timer(Duration::from_millis(1)).await;
        }
        lingering.cancel();
        first.await?;
        let expected = ("twice".to_owned(), Blob::from_bytes(b"second")?.into());
        assert_eq!(published(), [expected].into());
        Ok(())
    }

    #[kiln::task(name = "namesake")]
    async fn first_namesake() {}

    #[kiln::task(name = "namesake")]
    async fn second_namesake() {}

    #[kiln::test]
    async fn a_name_that_two_tasks_have_runs_neither() -> Result<()> {
        assert!(first_namesake().await.is_err() && second_namesake().await.is_err());
        Ok(())
    }

    #[kiln::test]
    async fn twenty_thousand_equal_cached_tasks_run_once() -> Result<()> {
        try_join_all((0..20_000).map(|_| kiln::spawn(add(1, 2).cache(true)))).await?;
        assert_eq!(attempts("add"), 1);
        Ok(())
    }
}

#[cfg(test)]
#[test]
fn a_stream_that_is_polled_in_a_loop_sees_a_child_end() {
    let has_ended = kiln::testing::run(async {
        // This child has not ended when the stream first polls it.
        let child = kiln::spawn(crate::clocks::sleep(3_000_000));
        let mut running = FuturesUnordered::from_iter([child.clone()]);
        assert!(running.next().now_or_never().is_none());
        child.cancel();
        (0..100).any(|_| {
            kiln::time::sleep(Duration::from_millis(1));
            running.next().now_or_never().is_some()
        })
    });
    assert!(has_ended, "the stream never saw it end");
}
