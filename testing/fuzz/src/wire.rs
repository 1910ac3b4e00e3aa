//! A peer that writes the preamble and the frames by hand, to a real router or a real caller.
//! Nothing may panic or hang, and a message that decodes must arrive as it was sent.
//!
//! An input is four bytes that pick a method, one that picks a [`Form`], and then what to send.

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
const SEEDS_PER_DIRECTION: u64 = 1_000;
const ANYWHERE: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

/// A call or a stream: each kind of message that it has.
pub struct Method(Vec<Direction>);

/// Messages of one type, in one direction.
struct Direction {
    /// Picks it out in an input, however the list of methods changes.
    tag: [u8; 4],
    /// What the connection's preamble says that it is for.
    purpose: Vec<u8>,
    kind: u8,
    /// What comes before the message in a frame's body.
    prefix: Vec<u8>,
    make: fn(&mut StdRng) -> Vec<u8>,
    /// Decodes a whole message, and encodes it again.
    recode: fn(&[u8]) -> Option<Vec<u8>>,
    deliver: Box<Deliver>,
}

/// Sends all that one side of a connection says, and gives the message that arrived, encoded again.
type Deliver = dyn Fn(Sent) -> Option<Vec<u8>>;

#[derive(Clone, Copy)]
enum Form {
    /// The input is one message, to be sent with a sound preamble and header.
    Message,
    /// The input is all that is sent.
    Raw,
}

/// Fuzzes the decoding of all that `methods` send.
pub fn wire(name: &str, methods: &[Method]) {
    let directions = || methods.iter().flat_map(|method| &method.0);
    let seeds = directions().flat_map(|it| (0..SEEDS_PER_DIRECTION).map(|seed| it.seed(seed)));
    crate::fuzz(name, seeds, &["arrived", "rejected"], |input| {
        let found = directions().find_map(|it| Some((it, input.strip_prefix(&it.tag)?)));
        match found {
            Some((direction, [form, rest @ ..])) if *form == Form::Raw as u8 => {
                direction.send(rest.into(), None)
            }
            Some((direction, [_, message @ ..])) => {
                direction.send(direction.frame(message), (direction.recode)(message))
            }
            _ => "unknown",
        }
    });
}

/// A call's request, its reply, and the error that may come in place of a reply.
pub fn call<C: Call>() -> Method {
    let purpose = [u8::from(C::LANE == Lane::Bulk)];
    let request = Direction::new::<C>(C::METHOD, &purpose, REQUEST, async |sent| {
        let ((heard, hear), mut router) = (mpsc::channel(), Router::new());
        router.on_call(move |_, request: C| {
            _ = heard.send(encode(&request));
            std::future::pending()
        });
        serve(router, C::ACCESS, sent).await;
        hear.try_recv().ok()
    });
    let any_request = encode(&sound::<C>(&mut StdRng::seed_from_u64(0)));
    let ask = async move |sent: Sent| {
        let request: C = postcard::from_bytes(&any_request).expect("it has just been encoded");
        sent.network().call(ANYWHERE, &request).await
    };
    let ask_again = ask.clone();
    Method(vec![
        Direction { prefix: encode(&C::METHOD), ..request },
        Direction::new::<C::Reply>(C::METHOD, &[0], REPLY, async move |sent| {
            ask(sent).await.ok().as_ref().map(encode)
        }),
        Direction::new::<NetError>(C::METHOD, &[0], ERROR, async move |sent| {
            ask_again(sent).await.err().as_ref().map(encode)
        }),
    ])
}

/// A stream's messages, both ways.
pub fn stream<S: Stream>() -> Method {
    let up =
        Direction::new::<S::Up>(S::METHOD, &encode(&(2_u8, S::METHOD)), MESSAGE, async |sent| {
            let ((heard, hear), mut router) = (mpsc::channel(), Router::new());
            router.on_stream::<S, _>(move |_, _, mut receiver| {
                let heard = heard.clone();
                async move {
                    while let Some(message) = receiver.recv().await {
                        _ = heard.send(encode(&message));
                    }
                }
            });
            serve(router, S::ACCESS, sent).await;
            hear.try_recv().ok()
        });
    let down = Direction::new::<S::Down>(S::METHOD, &[0], MESSAGE, async |sent| {
        let (_sender, mut receiver) = sent.network().open::<S>(ANYWHERE).await.ok()?;
        receiver.recv().await.as_ref().map(encode)
    });
    Method(vec![up, down])
}

impl Direction {
    fn new<T: Serialize + DeserializeOwned>(
        method: &str,
        purpose: &[u8],
        kind: u8,
        deliver: impl AsyncFn(Sent) -> Option<Vec<u8>> + 'static,
    ) -> Self {
        let deliver = move |sent| {
            let mut runtime = Builder::new_current_thread();
            runtime.enable_time().start_paused(true);
            let runtime = runtime.unhandled_panic(UnhandledPanic::ShutdownRuntime).build();
            let delivered = async { timeout(Duration::from_secs(3_600), deliver(sent)).await };
            runtime.expect("a runtime").block_on(delivered).expect("nothing hangs")
        };
        Self {
            tag: crc32fast::hash(&encode(&(method, purpose, kind))).to_le_bytes(),
            purpose: purpose.into(),
            kind,
            prefix: Vec::new(),
            make: |rng| encode(&wild::<T>(rng)),
            recode: |bytes| match postcard::take_from_bytes::<T>(bytes) {
                Ok((message, [])) => Some(encode(&message)),
                _ => None,
            },
            deliver: Box::new(deliver),
        }
    }

    /// A quarter are sound, a quarter are damaged anywhere, and half in the message.
    fn seed(&self, seed: u64) -> Vec<u8> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let message = (self.make)(rng);
        let (form, bytes) = match rng.random_range(0..4) {
            0 => (Form::Message, message),
            1 => (Form::Raw, damage(rng, self.frame(&message))),
            _ => (Form::Message, crate::damaged(&message, seed)),
        };
        [&self.tag[..], &[form as u8], &bytes].concat()
    }

    fn frame(&self, message: &[u8]) -> Vec<u8> {
        let (version, purpose_bytes) = (WIRE_VERSION.to_le_bytes(), self.purpose.len() as u16);
        let preamble = [b"KILN", &version[..], &purpose_bytes.to_le_bytes(), &self.purpose];
        let body_bytes = ((self.prefix.len() + message.len()) as u32).to_le_bytes();
        let frame = [&body_bytes[..], &[self.kind], &FIRST_ID.to_le_bytes(), &self.prefix, message];
        [preamble.concat(), frame.concat()].concat()
    }

    fn send(&self, bytes: Vec<u8>, expected: Option<Vec<u8>>) -> &'static str {
        let fits = bytes.len() <= kiln_net::MAX_FRAME_BYTES;
        let heard = (self.deliver)(Sent(bytes));
        assert!(expected.is_none() || !fits || heard == expected, "a sound message was changed");
        if heard.is_some() { "arrived" } else { "rejected" }
    }
}

/// All that one side of a connection sends.
struct Sent(Vec<u8>);

impl Sent {
    fn network(self) -> Network {
        Network::new(Arc::new(self))
    }
}

#[async_trait::async_trait]
impl Transport for Sent {
    async fn connect(&self, _: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        let (near, far) = duplex(PIPE_BYTES);
        tokio::spawn(speak(far, self.0.clone()));
        Ok(Box::new(near))
    }
}

/// The peer is one that `access` admits, or its bytes would never reach the decoder.
async fn serve(router: Router, access: Access, Sent(bytes): Sent) {
    let role = if access == Access::OperatorOnly { Role::Operator } else { Role::Node };
    let ((near, far), peer) = (duplex(PIPE_BYTES), Peer { name: "n0".into(), role });
    tokio::spawn(speak(far, bytes));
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
