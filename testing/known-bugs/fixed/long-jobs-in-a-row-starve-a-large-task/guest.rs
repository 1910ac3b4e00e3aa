use futures::future::{Either, select, select_all, try_join_all};
use kiln::{Result, Task, time};
use std::{hint::black_box, pin::pin, time::Duration};

/// Runs a script of words. `spawn N LABEL MIB [ ... ]` spawns N children, each with the script in the brackets.
#[kiln::task(caps(spawn, clock))]
async fn act(script: String, index: u64) -> Result<u64> {
    let (mut words, mut held) = (script.split_whitespace(), Vec::new());
    let (mut children, mut sum, mut count): (Vec<Task<u64>>, _, _) = (Vec::new(), 1, 0);
    while let Some(word) = words.next() {
        let n: u64 = words.next().unwrap().parse().unwrap();
        match word {
            "hold" => held.push(black_box(vec![1u8; (n as usize) << 20])),
            // `sleep` keeps the slot, as computing does, and `timer` gives it up.
            "work" => (0..n / 20).for_each(|_| time::sleep(Duration::from_millis(20))),
            "nap" => _ = time::timer(Duration::from_millis(n)).await,
            "from" => count = n,
            "spawn" | "cached" => {
                let (label, mib) = (words.next().unwrap(), words.next().unwrap().parse::<u64>().unwrap());
                let mut depth = 0;
                let body = Vec::from_iter(words.by_ref().take_while(|it| {
                    depth += i32::from(*it == "[") - i32::from(*it == "]");
                    depth > 0
                }))[1..].join(" ");
                for _ in 0..n {
                    let call = act(body.clone(), count).memory_bytes(mib << 20).cache(word == "cached");
                    children.push(kiln::spawn(if label == "-" { call } else { call.label(label) }));
                    count += 1;
                }
            }
            // Waits for all children, and wakes every `n` ms unless that is 0.
            "all" => {
                let mut all = pin!(try_join_all(std::mem::take(&mut children)));
                let results = loop {
                    if n == 0 {
                        break all.await?;
                    }
                    if let Either::Left((it, _)) = select(&mut all, pin!(time::timer(Duration::from_millis(n)))).await {
                        break it?;
                    }
                };
                sum += results.iter().sum::<u64>();
            }
            "first" => sum += select_all(children.clone()).await.0?,
            "cancel" => children.drain(..).for_each(|it| _ = it.cancel()),
            _ => panic!("{word}"),
        }
    }
    black_box((&held, index));
    Ok(sum)
}
