//! A command that this gateway runs for another, which is the command's *origin*.
//!
//! Only the origin knows whether its caller still waits, and whether the reply fits. So a run here is a
//! *proposal*, and commits only with the origin's consent.

use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::FutureExt;
use quorate_engine::composite::{Consent, Effect};
use quorate_protocol::time::Micros;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::order::{Cutoffs, Received, Write};
use crate::outcome::Outcome;

/// What one run has come to.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proposal {
    /// When each write was received, and the annotation whose cutoffs it passed. The origin checks them again.
    pub(crate) admitted: Vec<(Received, Vec<u8>)>,
    pub(crate) replies: Vec<Outcome>,
}

/// Asks whether a proposal may take effect.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Question {
    /// The origin's number for the command.
    pub(crate) number: u64,
    pub(crate) effect: Effect,
    pub(crate) proposal: Proposal,
}

/// Takes questions to a link. It closes when the link ends, or its origin is late with an answer.
pub(crate) type Questions = mpsc::UnboundedSender<(Question, oneshot::Sender<bool>)>;

pub(crate) struct Guest {
    number: u64,
    /// Its caller as the origin saw it, and when that arrived here.
    caller: (Write, Instant),
    questions: Questions,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    proposal: Proposal,
    has_written: bool,
}

impl Guest {
    pub(crate) fn new(number: u64, caller: Write, questions: Questions) -> Arc<Self> {
        let (caller, progress) = ((caller, Instant::now()), Mutex::default());
        Arc::new(Self { number, caller, questions, progress })
    }

    /// One of its writes, by the origin's clock.
    pub(crate) fn write(&self, received: Received) -> Write {
        self.caller.0.later(received, self.caller.1.elapsed().as_micros() as Micros)
    }

    pub(crate) fn is_dismissed(&self) -> bool {
        self.questions.is_closed()
    }

    /// A command that is dismissed writes nothing, since its lack of consent would abort the others too.
    pub(crate) fn admits(&self, received: Received, cutoffs: &Cutoffs) -> bool {
        let is_admitted = !self.is_dismissed() && !cutoffs.end(&self.write(received));
        let (check, admitted) =
            ((received, cutoffs.encode()), &mut self.progress().proposal.admitted);
        if is_admitted && admitted.last() != Some(&check) {
            admitted.push(check);
        }
        is_admitted
    }

    pub(crate) fn begin_run(&self) {
        self.progress().proposal = Proposal::default();
    }

    pub(crate) fn end_run(&self, replies: Vec<Outcome>) {
        self.progress().proposal.replies = replies;
    }

    pub(crate) fn take_replies(&self) -> Vec<Outcome> {
        std::mem::take(&mut self.progress().proposal.replies)
    }

    /// Asks the origin about the last run.
    pub(crate) fn consent(self: Arc<Self>) -> Consent {
        Arc::new(move |effect| {
            let ((sender, answer), proposal) =
                (oneshot::channel(), self.progress().proposal.clone());
            _ = self.questions.send((Question { number: self.number, effect, proposal }, sender));
            answer.map(|answer| answer == Ok(true)).boxed()
        })
    }

    /// Notes that the proposal to which the origin last consented has committed.
    pub(crate) fn note_commit(&self) {
        self.progress().has_written = true;
    }

    pub(crate) fn has_written(&self) -> bool {
        self.progress().has_written
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("never poisoned")
    }
}
