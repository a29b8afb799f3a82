//! Runs the functions of the operations that share one write, each on the last one's result.

use smallvec::SmallVec;

use super::super::plaintexts::Opened;
use crate::client::context::{COPY_BYTES, Context};
use crate::client::jobs::JobId;
use crate::client::{
    Cause, Cipher, Decision, Found, Growth, Host, Replacement, Saved, Success, Times, Turn, Write,
};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::write::Flags;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::register::{Parent, Purpose};
use quorate_protocol::storage::{grows, size};
use quorate_protocol::time::Micros;

/// An operation that waits for a key's write, or takes part in it.
pub(super) struct Entry {
    pub(super) job: JobId,
    /// Absent for a get.
    pub(super) write: Option<Write>,
    pub(super) growth: Growth,
    /// Whether it is a get that makes an identity write even if it finds its key decided.
    pub(super) must_write: bool,
    /// Present if it may be held back for overload: when it came, and its size if that is known.
    pub(super) arrival: Option<(Micros, usize)>,
    /// What its function was last shown, unless that is hosted, and what it then did.
    found: Found,
    pub(super) wrote: Option<Purpose>,
}

impl Entry {
    pub(super) fn new(job: JobId, write: Option<Write>, growth: Growth) -> Self {
        let (arrival, wrote) = Default::default();
        Self { job, write, growth, must_write: false, arrival, found: Found::Unread, wrote }
    }

    pub(super) fn adopts(&self) -> bool {
        self.write.as_ref().is_some_and(|write| write.adopted.is_some())
    }

    /// Whether the write that its function has last had a part in needs its consent.
    pub(super) fn must_consent(&self) -> bool {
        self.wrote == Some(Purpose::Effect)
            && self.write.as_ref().is_some_and(|it| it.needs_consent)
    }

    /// Its result. `certificate` is that of the shared write, or of the one that absorbed it.
    pub(super) fn success(self, certificate: Option<Saved>, is_absorbed: bool) -> Success {
        let certificate = certificate.filter(|_| is_absorbed || self.wrote.is_some());
        let own = certificate.as_ref().filter(|_| !is_absorbed);
        Success {
            found: if let Found::Plaintext(it) = self.found { Some(it.into()) } else { None },
            ballot: own.map(Saved::ballot),
            certificate,
            ..Success::default()
        }
    }
}

/// A key's operations, in order. The first ones are *merged* into its running call, and the rest are *queued*.
#[derive(Default)]
pub(super) struct Entries {
    /// Most keys only ever have one.
    all: SmallVec<[Entry; 1]>,
    merged: usize,
}

impl Entries {
    pub(super) fn push(&mut self, entry: Entry) {
        self.all.push(entry);
    }

    pub(super) fn all(&self) -> &[Entry] {
        &self.all
    }

    pub(super) fn merged(&self) -> &[Entry] {
        &self.all[..self.merged]
    }

    pub(super) fn merged_mut(&mut self) -> &mut [Entry] {
        &mut self.all[..self.merged]
    }

    pub(super) fn queued(&self) -> &[Entry] {
        &self.all[self.merged..]
    }

    /// Whether the merged ones are gets.
    pub(super) fn are_gets(&self) -> bool {
        self.merged().first().is_some_and(|entry| entry.write.is_none())
    }

    /// Merges the first that are queued. Gets share no call with writes, since they report the rank of the write
    /// that decides them. One that adopts a write shares none at all.
    pub(super) fn merge_first(&mut self) {
        let is_get = self.all[0].write.is_none();
        let shares = |entry: &&Entry| entry.write.is_none() == is_get && !entry.adopts();
        self.merged = self.all.iter().take_while(shares).count().max(1);
    }

    /// Merges the first that are queued, while they pass. Returns whether there were any.
    pub(super) fn merge_more(&mut self, passes: impl Fn(&Entry) -> bool) -> bool {
        let more = self.queued().iter().take_while(|entry| passes(entry)).count();
        self.merged += more;
        more > 0
    }

    /// Queues again all but the first `count`.
    pub(super) fn unmerge(&mut self, count: usize) {
        self.merged_mut()[count..].iter_mut().for_each(|entry| entry.found = Found::Unread);
        self.merged = count;
    }

    /// Keeps the merged ones that pass, and all that are queued.
    fn retain_merged(&mut self, passes: impl Fn(&Entry) -> bool) {
        let (mut left, count) = (self.merged, self.all.len());
        self.all.retain(|entry| {
            let is_queued = left == 0;
            left = left.saturating_sub(1);
            is_queued || passes(entry)
        });
        self.merged -= count - self.all.len();
    }

    /// Call it between calls.
    pub(super) fn retain(&mut self, mut passes: impl FnMut(&Entry) -> bool) {
        debug_assert_eq!(self.merged, 0);
        self.all.retain(|entry| passes(entry));
    }

    pub(super) fn take_merged(&mut self) -> impl Iterator<Item = Entry> {
        self.all.drain(..std::mem::take(&mut self.merged))
    }

    pub(super) fn take_queued(&mut self) -> impl Iterator<Item = Entry> {
        self.all.drain(self.merged..)
    }
}

/// What a parent holds, and what else the functions are told.
pub(super) struct Scene {
    pub(super) parent: Parent,
    pub(super) found: Found,
    origin: Ballot,
    pub(super) times: Option<Times>,
    /// If the namespace is short of room: the bytes that are left, and why a write that needs more fails.
    pub(super) shortage: Option<(u64, Cause)>,
    /// When the first function had no answer. All count their holds from then, or a crowd would keep the key for long.
    pub(super) held_since: Micros,
}

/// What is kept of a scene while a function has no answer.
pub(super) struct Hold {
    since: Micros,
    pub(super) until: Micros,
    top: Option<Fingerprint>,
    found: Found,
}

impl Scene {
    pub(super) fn new(
        cx: &mut Context<impl Cipher>,
        mut parent: Parent,
        held: Option<&Hold>,
    ) -> Result<Self, Cause> {
        cx.check_has_key()?;
        let origin = parent.write.as_ref().map(|it| it.header().origin()).unwrap_or_default();
        let held_since = held.map_or(cx.now.steady, |it| it.since);
        let top = parent.write.as_ref().map(|write| write.rank().fingerprint);
        if let Some(Hold { found: found @ Found::Plaintext(_), .. }) =
            held.filter(|it| it.top == top)
        {
            let found = found.clone();
            return Ok(Self { parent, found, origin, times: None, shortage: None, held_since });
        }
        let found = match parent.write.as_ref().map(|write| cx.open(write)) {
            None if parent.missing_under.is_some() => Found::Absent,
            None => Found::Unread,
            Some(Ok(Opened::Plaintext(plaintext))) => Found::Plaintext(plaintext.into()),
            Some(Ok(Opened::Placeholder(horizon))) => {
                (parent.write, parent.missing_under) = (None, Some(horizon));
                Found::Absent
            }
            Some(Err(_)) => Found::Rubbish,
        };
        Ok(Self { parent, found, origin, times: None, shortage: None, held_since })
    }

    pub(super) fn hold(self, until: Micros) -> Hold {
        let top = self.parent.write.map(|write| write.rank().fingerprint);
        Hold { since: self.held_since, until, top, found: self.found }
    }
}

/// What the functions come to.
pub(super) enum Merged {
    Keep,
    Repeat,
    Write(Replacement),
    /// One has no answer, and may take until this time.
    Pending(Micros),
    NeedsTimes(JobId),
}

/// What it takes to replace `found`, beyond the bytes that are `left`.
fn growth(found: &Found, new: &Replacement, overhead: usize, left: u64) -> Growth {
    let [old, bytes] =
        [found.bytes().map_or(0, <[u8]>::len), new.plaintext.len()].map(|it| size(it + overhead));
    match found {
        Found::Absent if bytes > left => Growth::Create,
        _ if !new.adds_nothing && grows(old, bytes) && bytes - old > left => Growth::Enlarge,
        _ => Growth::None,
    }
}

/// Runs the functions in order. Those that can't share the write go back to the queue.
///
/// It leaves out those whose deadlines have passed, since their callers may have given up. It fails those
/// that would grow a full namespace, since a write that found no room would have an unknown outcome.
pub(super) fn merge(
    cx: &mut Context<impl Cipher>,
    host: &mut dyn Host,
    scene: &Scene,
    entries: &mut Entries,
) -> Merged {
    let now = cx.now.steady;
    entries.retain_merged(|entry| cx.jobs.has_time(entry.job, now));
    let (mut found, mut result, mut copied) = (scene.found.clone(), Merged::Keep, 0);
    for (place, entry) in entries.merged_mut().iter_mut().enumerate() {
        let Some(write) = &mut entry.write else {
            result = if entry.must_write { Merged::Repeat } else { result };
            continue;
        };
        entry.wrote = None;
        if found == Found::Rubbish && !write.takes_rubbish {
            cx.jobs.fail(entry.job, Cause::Undecryptable(scene.origin.era.0));
            continue;
        }
        let Scene { parent, times, shortage, .. } = scene;
        let is_merged = matches!(result, Merged::Write(_));
        let origin = if is_merged { parent.ballot } else { scene.origin };
        let turn = Turn {
            parent,
            found: &found,
            origin,
            is_merged,
            times: *times,
            is_full: shortage.is_some(),
        };
        let token = cx.jobs.token(entry.job).expect("a write has a caller");
        let decision =
            if copied < COPY_BYTES { write.decide(host, token, &turn) } else { Decision::Later };
        if write.function.is_some() {
            entry.found = found.clone();
        }
        copied += found.bytes().map_or(0, <[u8]>::len);
        match decision {
            Decision::Later if place > 0 => {
                entries.unmerge(place);
                break;
            }
            Decision::Keep | Decision::Later => {}
            Decision::NeedsTimes => return Merged::NeedsTimes(entry.job),
            Decision::Pending => {
                let until = scene.held_since.saturating_add(write.longest_hold);
                if now < until {
                    return Merged::Pending(until);
                }
            }
            Decision::Repeat => {
                entry.wrote = Some(Purpose::Housekeeping);
                result = if is_merged { result } else { Merged::Repeat };
            }
            Decision::Write(new) => match shortage {
                Some((left, cause))
                    if growth(&found, &new, cx.cipher.overhead(), *left) > entry.growth =>
                {
                    cx.jobs.fail(entry.job, cause.clone())
                }
                _ => {
                    (entry.wrote, found) =
                        (Some(new.purpose), Found::Plaintext(new.plaintext.clone()));
                    result = Merged::Write(follow(result, new));
                }
            },
        }
    }
    result
}

/// A write is blind only if its first operation is, and has an effect if any has.
fn follow(earlier: Merged, new: Replacement) -> Replacement {
    let Merged::Write(earlier) = earlier else { return new };
    let purpose = if earlier.purpose == Purpose::Effect { Purpose::Effect } else { new.purpose };
    Replacement { flags: Flags { is_blind: earlier.flags.is_blind, ..new.flags }, purpose, ..new }
}
