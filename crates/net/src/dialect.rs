//! Lets a farm be upgraded while it works. Of two releases in a row, the later one speaks the earlier
//! one's wire version on their connections, and translates each message.

use bytes::Bytes;
use kiln_upgrade::{Message, Release, TranslateError};
use serde::Serialize;

use crate::{
    MAX_FRAME_BYTES, NetError, WIRE_VERSION,
    frame::{EncodedFrame, FrameKind},
    shared_bytes,
};

/// Whether a method works between this release and the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skew {
    /// Either side may be behind.
    Either,
    /// Only the caller may be behind. This suits a leader's methods, since leaders are upgraded first.
    CallerBehind,
    /// Both sides must run the same release.
    Never,
}

/// No frame that Kiln makes has more values than this.
pub(crate) const MAX_PARTS: usize = 4 * MAX_FRAME_BYTES;

/// Which wire version a connection speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// [`WIRE_VERSION`].
    Current,
    /// The one before.
    Previous,
    /// The one before that.
    BeforePrevious,
}

impl Dialect {
    const BEST_FIRST: [Self; 1] = [Self::Current];

    pub(crate) fn of(theirs: u16) -> Result<Self, NetError> {
        let known = Self::BEST_FIRST.into_iter().find(|it| it.version() == theirs);
        known.ok_or(NetError::Version { ours: WIRE_VERSION, theirs })
    }

    /// The one that a TLS handshake has chosen. If none, the hello will say what the peer speaks.
    pub(crate) fn of_protocol(chosen: Option<&[u8]>) -> Self {
        let known = Self::BEST_FIRST.into_iter().find(|it| chosen == Some(&it.protocol()));
        known.unwrap_or(Self::Current)
    }

    /// Its wire version.
    pub fn version(self) -> u16 {
        WIRE_VERSION - self as u16
    }

    fn earlier_release(self) -> Option<Release> {
        match self {
            Self::Current => None,
            Self::Previous => Some(Release::Previous),
            Self::BeforePrevious => Some(Release::BeforePrevious),
        }
    }

    /// What an older peer is told if it asks what only this release may. It is in that peer's terms.
    pub(crate) fn behind(self) -> NetError {
        NetError::Version { ours: self.version(), theirs: WIRE_VERSION }
    }

    fn ahead(self) -> NetError {
        NetError::Version { ours: WIRE_VERSION, theirs: self.version() }
    }

    /// Its name in a TLS handshake, from which a dialler learns what to speak before it sends anything.
    pub(crate) fn protocol(self) -> Vec<u8> {
        format!("kiln/{}", self.version()).into()
    }

    /// What both sides of a handshake offer, best first. The last lets any two get as far as the hello,
    /// which names their versions.
    pub(crate) fn protocols() -> Vec<Vec<u8>> {
        Self::BEST_FIRST.into_iter().map(Self::protocol).chain([b"kiln".into()]).collect()
    }

    pub(crate) fn check_callee(self, skew: Skew) -> Result<(), NetError> {
        (self == Self::Current || skew == Skew::Either).then_some(()).ok_or(self.ahead())
    }

    pub(crate) fn check_caller(self, skew: Skew) -> Result<(), NetError> {
        (self == Self::Current || skew != Skew::Never).then_some(()).ok_or(self.behind())
    }

    /// Makes a frame of `prefix`, which no version changes, and `value`, which is a `message`.
    pub(crate) fn frame(
        self,
        kind: FrameKind,
        prefix: impl Serialize,
        (message, value): (Message, &impl Serialize),
    ) -> Result<EncodedFrame, NetError> {
        let frame = EncodedFrame::new(kind, &(&prefix, value))?;
        let Some(release) = self.earlier_release() else { return Ok(frame) };
        let body = Vec::from_iter(frame.into_pieces().1).concat();
        let (prefix, value) = body.split_at(postcard::experimental::serialized_size(&prefix)?);
        let value = message.write_previous(release, value).map_err(|error| {
            tracing::debug!(%message, %error, "cannot send this to the previous release");
            self.ahead()
        })?;
        Ok(EncodedFrame::of_body(kind, [prefix, &value].concat().into()))
    }

    /// Gives today's encoding of a `message` that has arrived.
    pub(crate) fn read(
        self,
        message: Message,
        body: Bytes,
        max_parts: usize,
    ) -> Result<Bytes, NetError> {
        let Some(release) = self.earlier_release() else { return Ok(body) };
        match message.read_previous(release, &body, max_parts) {
            Ok(read) => Ok(shared_bytes::with_owner(&body, || shared_bytes::share_or_copy(&read))),
            Err(TranslateError::Excessive) => {
                Err(NetError::Excessive { size_bytes: body.len() as u64 })
            }
            Err(error) => Err(NetError::Malformed(error.to_string())),
        }
    }
}
