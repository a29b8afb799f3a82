//! What a step does to its key, and which operation of the store serves it.

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use quorate_commands::{Action as KeyAction, Cell, Value, convert};
pub(crate) use quorate_scripts::Reads;

use crate::order::Reach;
use crate::resp::Reply;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Action {
    /// One command's work on the key.
    Apply(KeyAction),
    /// Reads the value, after making sure that no earlier update can still change it.
    Settle,
}

/// The kinds of operation that the store has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Get,
    /// An update that begins with a blind write.
    Overwrite,
    Update,
    Settle,
    /// Reads the time.
    Clock,
    Call,
}

impl Method {
    pub(crate) const ALL: [Self; 6] =
        [Self::Get, Self::Overwrite, Self::Update, Self::Settle, Self::Clock, Self::Call];

    /// Whether it changes no value, so that it can be run again if its replies don't fit.
    pub(crate) fn is_repeatable(self) -> bool {
        matches!(self, Self::Get | Self::Settle | Self::Clock)
    }

    /// Whether an `operation` that serves the steps before one that needs this can serve it too.
    pub(crate) fn can_ride_on(self, operation: Self) -> bool {
        match (self, operation) {
            // What follows a call or a settle may run much later, and reads the time then.
            (Self::Call | Self::Settle, Self::Clock) => false,
            (_, Self::Clock) => true,
            (Self::Clock | Self::Call, _) | (_, Self::Call) => false,
            (Self::Get, _) | (Self::Settle, Self::Settle) => true,
            // Reads go without the writes behind them, since those may then need no consensus.
            (Self::Settle, _) | (_, Self::Get) => false,
            // A blind write must be saved even if it changes nothing, or the old value is unreadable.
            (Self::Overwrite, Self::Update) => false,
            (Self::Overwrite | Self::Update, _) => true,
        }
    }
}

impl Action {
    fn is(&self, test: fn(&KeyAction) -> bool) -> bool {
        matches!(self, Self::Apply(action) if test(action))
    }

    pub(crate) fn is_read(&self) -> bool {
        self.is(KeyAction::is_read)
    }

    pub(crate) fn is_blind(&self) -> bool {
        self.is(KeyAction::is_blind)
    }

    pub(crate) fn needs_time(&self) -> bool {
        self.is(KeyAction::needs_time)
    }

    pub(crate) fn may_renew(&self) -> bool {
        self.is(KeyAction::may_renew)
    }

    pub(crate) fn is_for_lists(&self) -> bool {
        self.is(KeyAction::is_for_lists)
    }

    pub(crate) fn is_search(&self) -> bool {
        self.is(KeyAction::is_search)
    }

    pub(crate) fn returns_value(&self) -> bool {
        matches!(self, Self::Settle) || self.is(KeyAction::returns_value)
    }

    /// Whether it shows what its key holds.
    pub(crate) fn reads(&self) -> bool {
        self.is(|it| it.is_read() || it.returns_value())
    }

    /// Whether it is the same command, apart from its random choices.
    pub(crate) fn repeats(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Apply(KeyAction::Invoke(one)), Self::Apply(KeyAction::Invoke(other))) => {
                one.repeats(other)
            }
            _ => self == other,
        }
    }

    /// Which earlier writes it ends, if it writes. One that changes a part of its key ends none, since
    /// their effects would have outlasted it.
    pub(crate) fn reach(&self) -> Option<Reach> {
        match self {
            Self::Settle => Some(Reach::All),
            Self::Apply(KeyAction::Write { value, .. }) => Some(match (self.is_blind(), value) {
                (true, None) => Reach::All,
                (true, Some(_)) => Reach::Overdue,
                (false, _) => Reach::GivenUp,
            }),
            _ => None,
        }
    }

    /// The bytes of its arguments.
    pub(crate) fn size(&self) -> usize {
        if let Self::Apply(action) = self { action.size() } else { 0 }
    }

    /// How many bytes of its key it may have to go through.
    pub(crate) fn cost(&self, cell: &Cell) -> usize {
        if let Self::Apply(action) = self { action.cost(cell) } else { cell.size() }
    }

    /// The room that its reply must find. Short replies need none, so that they are never refused.
    pub(crate) fn room_for(&self, reply: &Reply) -> usize {
        if self.returns_value() && !matches!(reply, Reply::Error(_)) { reply.size() } else { 0 }
    }

    /// The cheapest operation that serves it, once it has the time.
    pub(crate) fn method(&self) -> Method {
        match self {
            _ if self.is_read() => Method::Get,
            Self::Settle => Method::Settle,
            _ if self.is_blind() => Method::Overwrite,
            _ => Method::Update,
        }
    }

    pub(crate) fn apply(&self, cell: &mut Cell) -> Reply {
        match self {
            Self::Apply(action) => action.apply(cell),
            Self::Settle => cell.show(),
        }
    }
}
