//! How the wire grows without stopping a cluster.
//!
//! Each side of a session offers the versions that it speaks, and the session runs under the newest
//! that both offered. No message ever changes. An addition is a new variant at the end of its enum,
//! under a new version, and [`Message::since`] names that version. A session under an older one
//! never carries the addition: a request is refused as [`Unsupported`](super::Refusal::Unsupported)
//! without being sent, and a reply is left out.

use borsh::BorshSerialize;

use super::{Reply, Request, RequestId};

/// The versions from `oldest` to `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Versions {
    pub oldest: u8,
    pub newest: u8,
}

/// What this release speaks. It must include the previous release's newest version.
pub const VERSIONS: Versions = Versions { oldest: 3, newest: 4 };

/// A request or a reply.
pub trait Message: BorshSerialize {
    /// The first version that has the message, and all that it holds.
    fn since(&self) -> u8 {
        VERSIONS.oldest
    }

    /// The id of a request that gets a reply.
    fn awaits(&self) -> Option<RequestId> {
        None
    }
}

impl Message for Request {
    fn since(&self) -> u8 {
        match self {
            Self::Hold { .. }
            | Self::Reserve { .. }
            | Self::Outdated { .. }
            | Self::Waiting { .. } => 4,
            _ => VERSIONS.oldest,
        }
    }

    fn awaits(&self) -> Option<RequestId> {
        self.id()
    }
}

impl Message for Reply {
    fn since(&self) -> u8 {
        match self {
            Self::Outdated { .. }
            | Self::Unreadable { .. }
            | Self::Reserved { .. }
            | Self::Draft(_)
            | Self::Discarded(_) => 4,
            _ => VERSIONS.oldest,
        }
    }
}

impl std::fmt::Display for Versions {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "quorate/{}", self.oldest)?;
        if self.newest > self.oldest { write!(f, " to quorate/{}", self.newest) } else { Ok(()) }
    }
}
