//! A client that writes its own bytes, and so keeps to none of the real one's limits.

use std::{net::SocketAddr, time::Duration};

use kiln_net::{Call, Credential, Lane, NetError, Pipe, Runtimes, Tls, Transport, WIRE_VERSION};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

/// Only a hang should ever reach it.
pub const DEADLINE: Duration = Duration::from_secs(180);

pub const REQUEST: u8 = 0;
pub const REPLY: u8 = 1;
pub const ERROR: u8 = 2;
pub const PING: u8 = 4;
const PONG: u8 = 5;

pub async fn connect(
    who: &Credential,
    to: SocketAddr,
    lane: Lane,
) -> Result<Box<dyn Pipe>, NetError> {
    greet(who, to, &[lane as u8]).await
}

pub async fn open_stream(
    who: &Credential,
    to: SocketAddr,
    method: &str,
) -> Result<Box<dyn Pipe>, NetError> {
    greet(who, to, &postcard::to_stdvec(&(2u8, method))?).await
}

async fn greet(
    who: &Credential,
    to: SocketAddr,
    purpose: &[u8],
) -> Result<Box<dyn Pipe>, NetError> {
    let mut pipe = Tls::new(who, Runtimes::current()).connect(to).await?;
    let (version, size_bytes) = (WIRE_VERSION.to_le_bytes(), (purpose.len() as u16).to_le_bytes());
    pipe.write_all(&[b"KILN", &version[..], &size_bytes, purpose].concat()).await?;
    pipe.flush().await?;
    pipe.read_exact(&mut [0; 6]).await?;
    let mut verdict = vec![0; pipe.read_u16_le().await?.into()];
    pipe.read_exact(&mut verdict).await?;
    postcard::from_bytes::<Result<(), NetError>>(&verdict)?.map(|()| pipe)
}

/// Waits until the node gives `who` this verdict.
pub async fn until_verdict(who: &Credential, to: SocketAddr, verdict: Result<(), NetError>) {
    let wait = async {
        while connect(who, to, Lane::Control).await.map(drop) != verdict {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(DEADLINE, wait).await.unwrap_or_else(|_| panic!("{to} never said {verdict:?}"));
}

pub fn header(kind: u8, id: u64, body_bytes: usize) -> Vec<u8> {
    [&(body_bytes as u32).to_le_bytes()[..], &[kind], &id.to_le_bytes()].concat()
}

pub fn request<C: Call>(id: u64, call: &C) -> Vec<u8> {
    let body = postcard::to_stdvec(&(C::METHOD, call)).unwrap();
    [header(REQUEST, id, body.len()), body].concat()
}

/// The body of the reply, or of the error.
pub async fn call(
    who: &Credential,
    to: SocketAddr,
    lane: Lane,
    method: &str,
    request: &impl serde::Serialize,
) -> Vec<u8> {
    let body = postcard::to_stdvec(&(method, request)).unwrap();
    let mut pipe = connect(who, to, lane).await.unwrap();
    pipe.write_all(&[header(REQUEST, 1, body.len()), body].concat()).await.unwrap();
    read_answer(&mut pipe).await.unwrap().1
}

/// The kind and the body of the next frame that is not a pong.
pub async fn read_answer(pipe: &mut (impl AsyncRead + Unpin)) -> std::io::Result<(u8, Vec<u8>)> {
    loop {
        let mut body = vec![0; pipe.read_u32_le().await? as usize];
        let (kind, _id) = (pipe.read_u8().await?, pipe.read_u64_le().await?);
        pipe.read_exact(&mut body).await?;
        if kind != PONG {
            return Ok((kind, body));
        }
    }
}

pub async fn until_closed(pipe: &mut (impl AsyncRead + Unpin)) {
    let closed = timeout(DEADLINE, tokio::io::copy(pipe, &mut tokio::io::sink())).await;
    assert!(closed.is_ok(), "the node left the connection open");
}
