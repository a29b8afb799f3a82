//! What a checkup can find wrong with a replica.

use std::time::Duration;

use quorate_protocol::status::Status;

use super::{Answers, Problem};

/// How one replica fared.
#[derive(Clone, Debug, Default)]
pub struct Finding {
    /// The median time of its reads.
    pub read_time: Option<Duration>,
    /// What it did wrong, if anything.
    pub fault: Option<Fault>,
}

/// What a replica did wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Fault {
    #[error("a read failed: {0}")]
    Failed(Problem),
    /// No honest replica does this.
    #[error("it answered a read with something that no writer signed")]
    Invalid,
    /// An honest replica may be in this state, and so may a liar that claims the cause.
    #[error("it lags on {keys} of the keys that were checked, and {cause}")]
    Behind { keys: usize, cause: Excuse },
    #[error("it keeps showing an older record than its peers do, and gives no cause")]
    Stale,
    #[error("it passes a checkup's own reads, but keeps differing from its peers on ordinary ones")]
    Inconsistent,
    #[error("its disk did not finish a commit")]
    Stalled,
}

/// Why an honest replica may go on lacking records. Each is the replica's own word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Excuse {
    #[error("says that its disk is full")]
    DiskFull,
    #[error("says that a namespace has no room")]
    NoRoom,
    #[error("says that it can't reach a peer")]
    CutOff,
    #[error("says that it is catching up")]
    CatchingUp,
}

impl Excuse {
    /// The cause that a replica's report gives. A peer that is down for `all` to see is no cause.
    pub(super) fn of(status: &Status, all: &Answers<Status>) -> Option<Self> {
        let is_up = |peer| all.get(peer).is_some_and(Result::is_ok);
        let causes = [
            (status.disk_full, Self::DiskFull),
            (status.lacks_room, Self::NoRoom),
            (status.feeds.iter().any(|feed| !feed.connected && is_up(&feed.peer)), Self::CutOff),
            (status.standing.behind, Self::CatchingUp),
        ];
        causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause))
    }

    /// Its name in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::DiskFull => "disk_full",
            Self::NoRoom => "no_room",
            Self::CutOff => "cut_off",
            Self::CatchingUp => "catching_up",
        }
    }
}
