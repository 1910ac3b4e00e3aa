//! The hello that opens a connection. Each side sends `KILN`, the wire version that it speaks and one short
//! message: the client says what the connection is for, and the server whether it accepts.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::{NetError, Pipe, relay::Class};

/// Raised whenever any message of any crate changes its encoding. Two versions never talk.
pub const WIRE_VERSION: u16 = 14;

/// Its name in a TLS handshake. Every release offers this, so any two get as far as naming their versions.
pub(crate) const PROTOCOL: &[u8] = b"kiln";

const MAGIC: [u8; 4] = *b"KILN";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    ControlCalls,
    BulkCalls,
    Stream { method: String },
    Tunnel { to: std::net::SocketAddr },
    Trunk { class: Class, is_relays: bool },
}

pub(crate) type Verdict = Result<(), NetError>;

/// The listener's answer to the dialler's [`Purpose`].
pub(crate) async fn verdict(pipe: &mut (impl AsyncRead + Unpin)) -> Verdict {
    read::<Verdict>(pipe).await?
}

pub(crate) async fn write(pipe: &mut impl Pipe, message: &impl Serialize) -> Result<(), NetError> {
    let body = postcard::to_stdvec(message)?;
    let size_bytes = u16::try_from(body.len())
        .map_err(|_| NetError::Oversized { size_bytes: body.len() as u64 })?;
    let (version, size_bytes) = (WIRE_VERSION.to_le_bytes(), size_bytes.to_le_bytes());
    pipe.write_all(&[&MAGIC[..], &version, &size_bytes, &body].concat()).await?;
    Ok(pipe.flush().await?)
}

pub(crate) async fn read<T: DeserializeOwned>(
    pipe: &mut (impl AsyncRead + Unpin),
) -> Result<T, NetError> {
    if pipe.read_u32().await?.to_be_bytes() != MAGIC {
        return Err(NetError::Malformed("the peer does not speak Kiln's protocol".into()));
    }
    let theirs = pipe.read_u16_le().await?;
    if theirs != WIRE_VERSION {
        return Err(NetError::Version { ours: WIRE_VERSION, theirs });
    }
    let mut body = vec![0; pipe.read_u16_le().await?.into()];
    pipe.read_exact(&mut body).await?;
    Ok(postcard::from_bytes(&body)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_wire_version_is_refused_by_number() {
        let (mut near, mut far) = tokio::io::duplex(64);
        far.write_all(b"KILN\xff\x00").await.unwrap();
        let verdict = verdict(&mut near).await;
        assert_eq!(verdict, Err(NetError::Version { ours: WIRE_VERSION, theirs: 255 }));
    }
}
