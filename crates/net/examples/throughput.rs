//! Measures small calls, bulk calls and handshakes over loopback, with one thread a side.

use std::{error::Error, time::Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use kiln_net::*;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Fetch(usize);

impl Call for Fetch {
    const METHOD: &'static str = "fetch";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Anyone;
    type Reply = Bytes;
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let far = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let credential = Authority::generate()?.issue("n0", Role::Node)?;
    let data = Bytes::from(vec![7; 8 << 20]);
    let mut router = Router::new();
    router.on_call(move |_, Fetch(len_bytes)| std::future::ready(data.slice(..len_bytes)));
    let listener = Listener::bind(([127, 0, 0, 1], 0).into())?;
    let to = listener.address();
    let runtimes = Runtimes::all_on(far.handle());
    let _server = listener.serve(&credential, router, runtimes)?;

    let network = &Tls::network(&credential, Runtimes::current());
    let cases = [
        (16, 1, 20_000),
        (16, 64, 5000),
        (64 << 10, 8, 4000),
        (1 << 20, 4, 500),
        (8 << 20, 2, 100),
    ];
    for (len_bytes, callers, rounds) in cases {
        let started = Instant::now();
        let caller = |_| async move {
            for _ in 0..rounds {
                network.call(to, &Fetch(len_bytes)).await?;
            }
            Ok::<_, NetError>(())
        };
        try_join_all((0..callers).map(caller)).await?;
        let rate = f64::from(callers * rounds) / started.elapsed().as_secs_f64();
        let gb_s = rate * len_bytes as f64 / 1e9;
        println!("{len_bytes:>8} bytes, {callers:>2} callers: {rate:>7.0} calls/s, {gb_s:.2} GB/s");
    }
    let started = Instant::now();
    for _ in 0..1000 {
        Tls::network(&credential, Runtimes::current()).call(to, &Fetch(0)).await?;
    }
    println!("connect and call: {:?}", started.elapsed() / 1000);
    far.shutdown_background();
    Ok(())
}
