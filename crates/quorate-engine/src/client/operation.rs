//! What a caller can do to one key, and what it gets back. Plaintexts are opaque here.

use std::task::Poll;

use bytes::Bytes;

use super::Token;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::write::{Flags, LONGEST_TRAIL, Link};
use quorate_protocol::record::{Fingerprint, Id};
pub use quorate_protocol::register::Saved;
use quorate_protocol::register::{Goal, Parent, Purpose};
use quorate_protocol::rules::clock::Times;
use quorate_protocol::time::{MILLISECOND, Micros, Now};

/// Something to do to one key.
pub enum Operation {
    /// Read a write that is current and decided. A writer's get decides one if it must.
    Get,
    /// Read a write that is current, even if it is undecided. It needs no writer, and is not linearizable.
    Peek,
    /// A get that may leave out the plaintext, for a caller that only compares the [source's](Success::source) fingerprint
    /// with an earlier one's.
    Check,
    /// Check up to [`MAX_LOOKUP`](quorate_protocol::wire::MAX_LOOKUP) keys of one group in a lookup of their own, and say
    /// which [still have](Success::unchanged) the writes with these fingerprints. That costs far less than a check of each.
    CheckAll(Vec<(Id, Fingerprint)>),
    /// Read, and write directly after the write read, at most once.
    Write(Write),
    /// Call again the function for which the key's writes [wait](Decision::Pending). It ends at once.
    Wake,
    /// Give the [times](Success::times), by clocks that were read at this moment or later.
    Clock(Now),
    /// Give a [ballot](Success::ballot) that the client's next one will exceed. It ends at once.
    NextBallot,
    /// Give as a [ballot](Success::ballot) a watermark that 2f+1 members have shown for each of these keys. It ends at
    /// once.
    Watermark(Vec<Id>),
    /// Do nothing, and fail at the deadline.
    Sleep,
    /// A later step of work that has begun. It is neither refused nor held back for overload.
    Admitted(Box<Operation>),
    /// A write that finishes or frees earlier work, and so may use a full namespace's overdraft.
    Overdraw(Growth, Box<Operation>),
    /// Fail with [`Cause::NoRoom`](super::Cause::NoRoom) if the key's group was full at the last prepare. It
    /// ends at once.
    CheckRoom,
}

impl Operation {
    /// A blind write of this plaintext, which is never dropped.
    pub fn put(plaintext: Vec<u8>) -> Self {
        let (bytes, flags) = (plaintext.len(), Flags { is_blind: true, is_intent: false });
        let replacement = Replacement { flags, ..Replacement::new(plaintext) };
        let write = Write::new(move |_| Decision::Write(replacement.clone()));
        Write { goal: Goal::Overwrite, bytes, takes_rubbish: true, is_prompt: true, ..write }.into()
    }

    /// An update whose function maps the plaintext, if any, to a new one, or to `None` to write nothing.
    pub fn update(
        mut function: impl FnMut(Option<&[u8]>) -> Option<Vec<u8>> + Send + 'static,
    ) -> Self {
        let write = |plaintext| Decision::Write(Replacement::new(plaintext));
        let update =
            Write::new(move |turn| function(turn.found.bytes()).map_or(Decision::Keep, write));
        Write { is_prompt: true, ..update }.into()
    }

    /// An identity write, after which no earlier write of the key can take effect.
    pub fn settle() -> Self {
        Write::new(|_| Decision::Repeat).into()
    }

    /// The operation inside, without what it is allowed, and how far that lets it grow its record.
    pub fn bare(self) -> (Self, Growth) {
        match self {
            Self::Admitted(operation) => operation.bare(),
            Self::Overdraw(growth, operation) => (*operation, growth),
            operation => (operation, Growth::None),
        }
    }
}

/// Whoever polls a client, and keeps the functions of its [hosted](Write::hosted) writes.
pub trait Host {
    /// Calls the function of the write that was submitted with this token, and has yet to end.
    fn decide(&mut self, token: Token, turn: &Turn) -> Decision;

    /// Whether `write` may be signed, which holds what that function last answered. It is called only for a write
    /// that [needs consent](Write::needs_consent), and again whenever the key is woken.
    fn consent(&mut self, _: Token, _write: &Link) -> Poll<bool> {
        Poll::Ready(false)
    }

    /// That write has lost the turn in which its function was [pending](Decision::Pending). The function is called again
    /// once it has another.
    fn lose_turn(&mut self, _: Token) {}

    /// Whether nobody waits for that write any longer. It then fails rather than wait behind a rival.
    fn is_left(&self, _: Token) -> bool {
        false
    }

    /// Whether any caller still waits, given the tokens of the `open` operations. If none does the process may be
    /// about to exit, so the last caller must get its answer only once this poll's requests have been sent.
    fn has_callers(&self, open: &mut dyn Iterator<Item = Token>) -> bool {
        open.next().is_some()
    }
}

/// The host of a client that is given no hosted write.
impl Host for () {
    fn decide(&mut self, _: Token, _: &Turn) -> Decision {
        panic!("a hosted write needs a host");
    }
}

type Function = dyn FnMut(&Turn) -> Decision + Send;

/// An operation that may write. A client keeps those of one key in order, and merges the ones that wait
/// into one write, in which each function sees the last one's result.
pub struct Write {
    /// It may be called many times, and only the last call counts. If it is absent, the [`Host`] has it.
    pub function: Option<Box<Function>>,
    /// An overwrite is not shown the plaintext unless that may be an intent. It may be absorbed by another
    /// client's, whatever its function has answered, and even if that was never called.
    pub goal: Goal,
    /// About how many bytes it writes, or zero if that is not known.
    pub bytes: usize,
    /// Whether it is called with [`Found::Rubbish`]. If not, it fails on a write that does not decrypt.
    pub takes_rubbish: bool,
    /// Its ballot must be above this, if that is of the latest era.
    pub above: Ballot,
    /// Whether the client keeps its promise for a few seconds, so that the key's next write takes one
    /// round. Writes that are already waiting use the promise anyway.
    pub keeps_promise: bool,
    /// Whether its function answers at once. If it needs no prepare, it then runs only as its batch is signed, and
    /// so shares that write with all that have come meanwhile.
    pub is_prompt: bool,
    /// How long its function may be [pending](Decision::Pending), counting from the first of its write that was.
    pub longest_hold: Micros,
    /// How long rivals should wait for its turn, if 250 ms may be too short. They wait 2 s at most.
    pub turn: Option<Micros>,
    /// Whether it shares its first ballot with the others like it that are submitted between the same two polls. Members
    /// serve the lowest ballot first, so two callers that each keep the turns of many keys then never wait for each other.
    pub is_joint: bool,
    /// Whether its effect is signed only with the [host's consent](Host::consent). After a refusal it fails.
    pub needs_consent: bool,
    /// Another client's write, which counts as the result of its function. So it has a certificate if that has taken
    /// effect, and its function is called only once that never will.
    pub adopted: Option<Box<Link>>,
}

impl Write {
    /// An update with this function.
    pub fn new(function: impl FnMut(&Turn) -> Decision + Send + 'static) -> Self {
        Self { function: Some(Box::new(function)), ..Self::hosted() }
    }

    /// Calls its function, which `host` may know by `token`.
    pub fn decide(&mut self, host: &mut dyn Host, token: Token, turn: &Turn) -> Decision {
        self.function.as_mut().map_or_else(|| host.decide(token, turn), |function| function(turn))
    }

    /// An update whose function the [`Host`] has.
    pub fn hosted() -> Self {
        Self {
            function: None,
            goal: Goal::Update,
            bytes: 0,
            takes_rubbish: false,
            above: Ballot::ZERO,
            keeps_promise: false,
            is_prompt: false,
            longest_hold: 100 * MILLISECOND,
            turn: None,
            is_joint: false,
            needs_consent: false,
            adopted: None,
        }
    }
}

impl From<Write> for Operation {
    fn from(write: Write) -> Self {
        Self::Write(write)
    }
}

/// What a write's function is shown of its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The key has no plaintext, and [`Parent::missing_under`] is present.
    Absent,
    /// The key has this plaintext.
    Plaintext(Bytes),
    /// The key's write does not decrypt.
    Rubbish,
    /// The operation is an overwrite, and the key holds no intent.
    Unread,
}

impl Found {
    /// The plaintext, if it is shown.
    pub fn bytes(&self) -> Option<&[u8]> {
        if let Self::Plaintext(plaintext) = self { Some(plaintext) } else { None }
    }
}

/// What a write's function is given.
#[derive(Clone, Copy, Debug)]
pub struct Turn<'a> {
    /// The key's write, and the ballot of the one to come.
    pub parent: &'a Parent,
    /// What the key holds.
    pub found: &'a Found,
    /// The ballot at which that was encrypted, or will be.
    pub origin: Ballot,
    /// Whether `found` is the result of an earlier operation of the same write, and not the parent's.
    pub is_merged: bool,
    /// The present times. They are absent if the members' clocks have not been read since the operation
    /// began, or leave room for doubt.
    pub times: Option<Times>,
    /// Whether the key's group has said that the namespace is full.
    pub is_full: bool,
}

/// What a write's function answers.
#[derive(Clone, Debug)]
pub enum Decision {
    /// It changes nothing. The operation succeeds once what it found has surely taken effect, which takes
    /// an identity write unless the parent [is settled](Parent::is_settled).
    Keep,
    /// The same, but a write at this ballot must be saved. An absent key stays absent.
    Repeat,
    /// It writes this.
    Write(Replacement),
    /// It has no answer yet. The write keeps its turn, and calls it again at each [`Operation::Wake`], or
    /// with a new ballot. After [`Write::longest_hold`], this counts as [`Decision::Keep`].
    Pending,
    /// It needs [`Turn::times`]. The client reads the clocks and calls it again, or fails it for skew.
    NeedsTimes,
    /// It can't share a write with the operations before it, so it and those after it wait for the next.
    /// Only a function whose turn [is merged](Turn::is_merged) may answer this.
    Later,
}

/// A new plaintext, and what servers and other writers must know of it.
#[derive(Clone, Debug)]
pub struct Replacement {
    /// Its origin will be [`Parent::ballot`].
    pub plaintext: Bytes,
    /// The time from which its discard time is rounded up. Without one it is never dropped.
    pub discard_after: Option<Micros>,
    /// It is blind only if its operation is an overwrite too.
    pub flags: Flags,
    /// Housekeeping may happen twice, so its outcome is never unknown.
    pub purpose: Purpose,
    /// Whether it counts as no larger than the plaintext that it replaces, as a delete does.
    pub adds_nothing: bool,
}

impl Replacement {
    /// A caller's write that has no flag, and is never dropped.
    pub fn new(plaintext: impl Into<Bytes>) -> Self {
        Self {
            plaintext: plaintext.into(),
            discard_after: None,
            flags: Flags::default(),
            purpose: Purpose::Effect,
            adds_nothing: false,
        }
    }
}

/// What a write may do to a record in a full namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Growth {
    /// It may only replace the record.
    None,
    /// It may make the record larger.
    Enlarge,
    /// It may also give a key its first record.
    Create,
}

/// The write in which a get found its plaintext.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    /// Its rank. An absent key may have a write too, which only says that it is absent.
    pub rank: Rank,
    /// The ballot at which its plaintext was encrypted.
    pub origin: Ballot,
    /// See [`Read::watermark`](quorate_protocol::register::Read::watermark).
    pub watermark: Ballot,
    /// Present if the key is absent. Any write that it had was dropped under this horizon.
    pub missing_under: Option<Horizon>,
    /// The [abridged](Source::abridge) fingerprints of its write's trail, and then zeros.
    pub ancestors: [u64; LONGEST_TRAIL],
    /// Only a peek can end with a write that is not.
    pub is_decided: bool,
}

impl Source {
    /// Keeps every get's result small. Only a writer could make two alike, and it can write anything.
    pub fn abridge(fingerprint: &Fingerprint) -> u64 {
        u64::from_le_bytes(*fingerprint.0.first_chunk().expect("a fingerprint is longer"))
    }
}

/// How an operation succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Success {
    /// The plaintext that a get read, or that a write's function was last shown, unless that is hosted.
    pub found: Option<Vec<u8>>,
    /// Present for a get or a peek.
    pub source: Option<Source>,
    /// For each key of [`Operation::CheckAll`], whether a get would have found its write. Nothing is known of the other
    /// keys, or of any if this is absent.
    pub unchanged: Option<Box<[bool]>>,
    /// The result of [`Operation::Clock`]. A get has an earlier time from before its read and a later one from
    /// after it, unless the clocks leave room for doubt.
    pub times: Option<Times>,
    /// The ballot of the write that its function made or repeated, unless that was absorbed. It is also the
    /// result of [`Operation::NextBallot`].
    pub ballot: Option<Ballot>,
    /// Present if its function wrote or repeated, or it was absorbed. Operations that were merged share the
    /// certificate of their combined result.
    pub certificate: Option<Saved>,
}

impl Success {
    /// The length of the plaintext that it read. Whoever paces reads by their size needs this.
    pub fn bytes_read(&self) -> usize {
        self.found.as_ref().map_or(0, Vec::len)
    }
}
