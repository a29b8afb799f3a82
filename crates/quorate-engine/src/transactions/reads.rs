//! How a get and a backup read an intent. Neither writes, so a read-only credential is enough.

use super::seen::{Seen, are_unchanged};
use super::status::{Copies, State, Status, StatusCopy};
use super::version::{Intent, Premise, Version};
use quorate_protocol::rules::clock::Times;

/// What a get does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadStep<'a> {
    /// The key has this version, whose deadline is still to be judged.
    Found(&'a Version),
    /// Get the intent's status record, and meanwhile these keys, each by a [nested](Reader::nested)
    /// reader. Give the results to [`Reader::looked_up`].
    LookUp(&'a [Premise]),
    /// Get the key again, with this same reader.
    Reread,
    /// The attempt may already have taken effect. A caller's get waits and begins again with a new reader.
    /// A validation or a nested get fails.
    Wait,
    /// The attempt [is lost](Status::is_lost), so the get fails.
    Lost,
}

/// One get's way past an intent.
#[derive(Clone, Debug)]
pub struct Reader {
    /// They are from before the key was last read. A later copy may lack an attempt that was rolled back
    /// in between.
    copies: Copies,
    is_nested: bool,
    is_reread: bool,
    /// Present if it [assumes](Self::assuming) premises.
    assumed: Option<Vec<Premise>>,
}

impl Reader {
    /// For a caller's get or a validation. It must be made before the key's read is sent.
    pub fn new(copies: &Copies) -> Self {
        Self { copies: copies.clone(), is_nested: false, is_reread: false, assumed: None }
    }

    /// For a get that checks another intent's premise. It checks no premises itself, so checks end.
    pub fn nested(copies: &Copies) -> Self {
        Self { is_nested: true, ..Self::new(copies) }
    }

    /// For a get that takes an open intent's premises on trust. Its result counts only once later gets have
    /// confirmed [those](Self::into_assumed), and whatever they assumed in turn.
    pub fn assuming(copies: &Copies) -> Self {
        Self { assumed: Some(Vec::new()), ..Self::nested(copies) }
    }

    /// The premises that it has taken on trust.
    pub fn into_assumed(self) -> Vec<Premise> {
        self.assumed.unwrap_or_default()
    }

    /// The key's write is an intent.
    pub fn found<'a>(&self, intent: &'a Intent, times: Times) -> ReadStep<'a> {
        match self.copies.decision(intent.id) {
            Some(decision) => Self::read(intent, decision, false),
            None if self.copies.is_lost(intent.id) => ReadStep::Lost,
            // The copies decide the first read's intent. So this one was placed during the get, and its
            // attempt can have validated nothing before that.
            None if self.is_reread => Self::read(intent, State::Open, is_in_time(intent, times)),
            None if self.is_nested => ReadStep::LookUp(&[]),
            None => ReadStep::LookUp(&intent.premises.unlocked),
        }
    }

    /// Spares a [`ReadStep::LookUp`], if the client's present `copies` have the attempt's decision.
    pub fn recall<'a>(intent: &'a Intent, copies: &Copies) -> Option<ReadStep<'a>> {
        Some(Self::read(intent, copies.lasting_decision(intent.id)?, false))
    }

    /// Takes the results of a [`ReadStep::LookUp`]. The later time must be from after them.
    pub fn looked_up<'a>(
        &mut self,
        intent: &'a Intent,
        copy: &StatusCopy,
        unlocked: &[Option<Seen>],
        times: Times,
    ) -> ReadStep<'a> {
        let Some(state) = copy.status.state(intent.id.serial) else {
            self.copies.learn(intent.id.record, copy);
            self.is_reread = true;
            return ReadStep::Reread;
        };
        if let Some(assumed) = self.assumed.as_mut().filter(|_| state == State::Open) {
            assumed.extend(&intent.premises.unlocked);
            return Self::read(intent, State::Open, is_in_time(intent, times));
        }
        let premises_hold = are_unchanged(&intent.premises.unlocked, unlocked);
        Self::read(intent, state, premises_hold && is_in_time(intent, times))
    }

    fn read(intent: &Intent, state: State, can_follow_get: bool) -> ReadStep<'_> {
        match state {
            State::Committed => ReadStep::Found(&intent.new),
            State::Open if !can_follow_get => ReadStep::Wait,
            State::Open | State::Aborted => ReadStep::Found(&intent.old),
        }
    }
}

/// Whether no deadline forces an open attempt to have taken effect already, if it commits.
fn is_in_time(intent: &Intent, times: Times) -> bool {
    let is_old_in_time = intent.old.deadline().is_none_or(|it| times.is_before(it));
    is_old_in_time && intent.premises.are_in_time(times)
}

/// What a backup keeps of an intent, given the status record that it copied under the same hold. That is
/// what a crash of all clients could leave. It gives nothing if the attempt is lost.
pub fn backed_up<'a>(intent: &'a Intent, status: &Status) -> Option<&'a Version> {
    let is_uncommitted = status.state(intent.id.serial).is_some_and(|it| it != State::Committed);
    let version = if is_uncommitted { &intent.old } else { &intent.new };
    (!status.is_lost(intent.id.serial)).then_some(version)
}
