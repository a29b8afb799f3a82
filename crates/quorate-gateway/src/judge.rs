//! Applies the rule of [cutoffs](crate::order) to a write, for the caller that it comes from.

use std::sync::Arc;

use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::guest::Guest;
use crate::order::{Cutoffs, Reach, Received, Sender, Write};

/// Applies the rule to the writes of one operation.
#[derive(Clone)]
pub(crate) enum Judge {
    Own(Caller),
    /// The same, for a transaction that stops once the token is cancelled, so that it can go to a home.
    Recallable(Caller, CancellationToken),
    Guest(Arc<Guest>),
}

/// One of this gateway's connections, as it waits for an operation.
#[derive(Clone)]
pub(crate) struct Caller {
    pub(crate) sender: Arc<Sender>,
    /// When the operation's timeout ends. It runs longer only in a pipeline that waits out a stall.
    pub(crate) due: Instant,
}

impl Judge {
    /// Whether a write may follow the record that has these `cutoffs`.
    pub(crate) fn admits(&self, received: Received, cutoffs: &Cutoffs) -> bool {
        match self {
            Self::Own(caller) | Self::Recallable(caller, _) => caller.admits(received, cutoffs),
            Self::Guest(guest) => guest.admits(received, cutoffs),
        }
    }

    /// Leaves the cutoff of a command that is being applied. One that `is_blind` does not depend on what the key held.
    pub(crate) fn raise(
        &self,
        received: Received,
        (reach, is_blind): (Reach, bool),
        cutoffs: &mut Cutoffs,
    ) {
        cutoffs.raise(&self.write(received), reach, is_blind);
    }

    /// Whether a later overwrite hides that a write of its key was not applied.
    pub(crate) fn is_overwritten(&self, received: Received, cutoffs: &Cutoffs) -> bool {
        cutoffs.show_overwrite_since(&self.write(received))
    }

    fn write(&self, received: Received) -> Write {
        match self {
            Self::Own(caller) | Self::Recallable(caller, _) => caller.sender.write(received),
            Self::Guest(guest) => guest.write(received),
        }
    }

    pub(crate) fn caller(&self) -> Option<&Caller> {
        if let Self::Own(caller) | Self::Recallable(caller, _) = self { Some(caller) } else { None }
    }

    /// Ends once nobody waits for the operation to run here.
    pub(crate) async fn is_unwanted(&self) {
        match self {
            Self::Own(caller) => caller.has_left().await,
            Self::Recallable(caller, recall) => {
                _ = recall.run_until_cancelled(caller.has_left()).await
            }
            Self::Guest(_) => std::future::pending().await,
        }
    }

    pub(crate) fn is_recalled(&self) -> bool {
        matches!(self, Self::Recallable(_, recall) if recall.is_cancelled())
    }

    pub(crate) fn guest(&self) -> Option<Arc<Guest>> {
        if let Self::Guest(guest) = self { Some(guest.clone()) } else { None }
    }
}

impl Caller {
    pub(crate) fn admits(&self, received: Received, cutoffs: &Cutoffs) -> bool {
        let is_overdue = self.due < Instant::now();
        // Such a write may have been answered already.
        let is_dropped =
            self.sender.is_killed() || is_overdue && self.sender.leaving.is_cancelled();
        let write = self.sender.write(received);
        !is_dropped
            && !self.sender.lacks_peer()
            && !self.sender.all.may_outlast_cutoffs(received)
            && !cutoffs.end(&Write { is_given_up: write.is_given_up || is_overdue, ..write })
    }

    /// What a home must know of it.
    pub(crate) fn describe(&self) -> Write {
        self.sender.write(Received::default())
    }

    /// Waits for an attempt's outcome until it has left, or until `latest`.
    pub(crate) async fn wait_for(
        &self,
        outcome: impl Future<Output = Option<bool>>,
        latest: Option<Instant>,
    ) -> Option<bool> {
        tokio::select! {
            biased;
            outcome = outcome => outcome,
            () = self.has_left() => None,
            () = sleep_until(latest.unwrap_or(self.due)), if latest.is_some() => None,
        }
    }

    /// Ends once its timeout and an eighth have passed, and its peer has left.
    pub(crate) async fn has_left(&self) {
        sleep_until(self.due + (self.due - Instant::now()) / 8).await;
        self.sender.leaving.cancelled().await;
    }
}
