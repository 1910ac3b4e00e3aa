//! A peer that writes the preamble and the frames by hand, and damages any layer of them.

use std::{
    net::SocketAddr,
    sync::{Arc, mpsc},
    time::Duration,
};

use kiln_net::{
    Access, Call, Lane, NetError, Network, Peer, Pipe, Role, Router, Stream, Transport,
    WIRE_VERSION,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    runtime::{Builder, UnhandledPanic},
    time::{sleep, timeout},
};

use crate::messages::{damage, encode, sound, wild};

const REQUEST: u8 = 0;
const REPLY: u8 = 1;
const ERROR: u8 = 2;
const MESSAGE: u8 = 6;
/// The id of a connection's first call.
const FIRST_ID: u64 = 1;
const PIPE_BYTES: usize = 1 << 20;
const ANYWHERE: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

/// Fuzzes the decoding of a call's request, and of its reply.
pub fn call<C: Call>() {
    let purpose = [u8::from(C::LANE == Lane::Bulk)];
    fuzz(C::METHOD, async |rng| {
        let ((heard, hear), mut router) = (mpsc::channel(), Router::new());
        router.on_call(move |_, request: C| {
            _ = heard.send(encode(&request));
            std::future::pending()
        });
        let sent = Sent::new::<C>(rng, &purpose, REQUEST, &encode(&C::METHOD));
        serve(router, C::ACCESS, &sent.bytes).await;
        sent.judge(hear.try_recv().ok())
    });
    fuzz(C::METHOD, async |rng| {
        if rng.random_ratio(1, 10) {
            let network = Sent::new::<NetError>(rng, &[0], ERROR, &[]).network();
            _ = network.call(ANYWHERE, &sound::<C>(rng)).await;
        }
        let sent = Sent::new::<C::Reply>(rng, &[0], REPLY, &[]);
        let reply = sent.network().call(ANYWHERE, &sound::<C>(rng)).await;
        sent.judge(reply.ok().as_ref().map(encode))
    });
}

/// Fuzzes the decoding of a stream's messages, both ways.
pub fn stream<S: Stream>() {
    let purpose = encode(&(2_u8, S::METHOD));
    fuzz(S::METHOD, async |rng| {
        let ((heard, hear), mut router) = (mpsc::channel(), Router::new());
        router.on_stream::<S, _>(move |_, _, mut receiver| {
            let heard = heard.clone();
            async move {
                while let Some(message) = receiver.recv().await {
                    _ = heard.send(encode(&message));
                }
            }
        });
        let sent = Sent::new::<S::Up>(rng, &purpose, MESSAGE, &[]);
        serve(router, S::ACCESS, &sent.bytes).await;
        sent.judge(hear.try_recv().ok())
    });
    fuzz(S::METHOD, async |rng| {
        let sent = Sent::new::<S::Down>(rng, &[0], MESSAGE, &[]);
        let heard = match sent.network().open::<S>(ANYWHERE).await {
            Ok((_sender, mut receiver)) => receiver.recv().await,
            Err(_) => None,
        };
        sent.judge(heard.as_ref().map(encode))
    });
}

/// Each round says whether its message arrived.
fn fuzz(method: &str, round: impl AsyncFn(&mut StdRng) -> bool) {
    let rounds = std::env::var("KILN_FUZZ_ROUNDS").ok().and_then(|text| text.parse().ok());
    let (rounds, mut arrived) = (rounds.unwrap_or(1_000), 0);
    for seed in 0..rounds {
        let mut runtime = Builder::new_current_thread();
        runtime.enable_time().start_paused(true).unhandled_panic(UnhandledPanic::ShutdownRuntime);
        let (runtime, mut rng) = (runtime.build().expect("a runtime"), StdRng::seed_from_u64(seed));
        let _blame = Blame(method, seed);
        let round = async { timeout(Duration::from_secs(3_600), round(&mut rng)).await };
        arrived += u64::from(runtime.block_on(round).expect("nothing hangs"));
    }
    let telling = rounds / 5..rounds * 9 / 10;
    assert!(telling.contains(&arrived), "{method}: {arrived} of {rounds} arrived");
}

struct Blame<'a>(&'a str, u64);

impl Drop for Blame<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("that was {}, with seed {}", self.0, self.1);
        }
    }
}

/// All that one side of a connection sends.
#[derive(Clone)]
struct Sent {
    bytes: Vec<u8>,
    /// The message, if nothing was damaged.
    intact: Option<Vec<u8>>,
}

impl Sent {
    fn new<T>(rng: &mut StdRng, hello: &[u8], kind: u8, prefix: &[u8]) -> Self
    where
        T: Serialize + DeserializeOwned,
    {
        let message = encode(&wild::<T>(rng));
        let (mut body, layer) = ([prefix, &message].concat(), rng.random_range(0..4));
        if layer >= 2 {
            body = (0..rng.random_range(1..4)).fold(body, |body, _| damage(rng, body));
        }
        let (version, hello_bytes) = (WIRE_VERSION.to_le_bytes(), hello.len() as u16);
        let preamble = [b"KILN", &version[..], &hello_bytes.to_le_bytes(), hello].concat();
        let body_bytes = (body.len() as u32).to_le_bytes();
        let mut head = [&preamble[..], &body_bytes, &[kind], &FIRST_ID.to_le_bytes()].concat();
        if layer == 1 {
            head = damage(rng, head);
        }
        Self { bytes: [head, body].concat(), intact: (layer == 0).then_some(message) }
    }

    fn network(&self) -> Network {
        Network::new(Arc::new(self.clone()))
    }

    fn judge(&self, heard: Option<Vec<u8>>) -> bool {
        assert!(self.intact.is_none() || heard == self.intact, "a sound message was changed");
        heard.is_some()
    }
}

#[async_trait::async_trait]
impl Transport for Sent {
    async fn connect(&self, _: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        let (near, far) = duplex(PIPE_BYTES);
        tokio::spawn(speak(far, self.bytes.clone()));
        Ok(Box::new(near))
    }
}

/// The peer is one that `access` admits, or its bytes would never reach the decoder.
async fn serve(router: Router, access: Access, bytes: &[u8]) {
    let role = if access == Access::OperatorOnly { Role::Operator } else { Role::Node };
    let ((near, far), peer) = (duplex(PIPE_BYTES), Peer { name: "n0".into(), role });
    tokio::spawn(speak(far, bytes.into()));
    Arc::new(router).serve(near, peer).await;
}

/// Sends in a few pieces, so that frames are cut anywhere, and then hangs up.
async fn speak(mut pipe: DuplexStream, bytes: Vec<u8>) -> std::io::Result<()> {
    let (first, rest) = bytes.split_at(bytes.len().min(11));
    for piece in [first].into_iter().chain(rest.chunks(rest.len() / 3 + 1)) {
        pipe.write_all(piece).await?;
        sleep(Duration::from_millis(1)).await;
    }
    pipe.shutdown().await?;
    pipe.read_to_end(&mut Vec::new()).await.map(drop)
}
