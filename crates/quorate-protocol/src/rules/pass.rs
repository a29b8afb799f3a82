//! What a pass may conclude: of one key from a lookup, and of a whole namespace from its sessions.
//!
//! A voter's minimum ballot is a promise for all keys. So 2f+1 voters that have reached one show whatever
//! can ever be chosen below it. A group with too few voters may have up to f old disks beside its f liars,
//! and then it takes all 3f+1 members.

use std::collections::BTreeSet;

use super::quorum::Faults;
use super::tally::{Answer, Tally, agrees};
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::bounds::{Bounds, Horizon, State};
use crate::formats::write::DiscardTime;
use crate::incarnation::{Condition, Verdict};
use crate::record::Fingerprint;

/// Whose word a pass takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// That of any 2f+1 voters.
    Voters,
    /// That of every member, the merging one included.
    Everyone,
}

impl Basis {
    /// The highest ballot that enough members have reached.
    pub fn reached(
        self,
        faults: Faults,
        shown: impl IntoIterator<Item = (usize, Ballot)>,
    ) -> Option<Ballot> {
        match self {
            Self::Voters => faults.reached_by_quorum(shown),
            Self::Everyone => faults.reached_by_all(shown),
        }
    }
}

/// What the operator has allowed a merge that waits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Allowances {
    /// These silent members are among the f faulty. They count as liars that agree with everything.
    pub declared: Vec<usize>,
    /// It may merge from everyone, however many disks are lost.
    pub is_salvage: bool,
    /// What it does with the keys that a salvage finds doubted.
    pub verdict: Verdict,
}

impl Allowances {
    /// Whether members may merge from each other although these [count as lost](count_as_lost). With more than f,
    /// a saved write may have no honest copy left.
    pub fn admit(&self, faults: Faults, lost: &[usize]) -> bool {
        self.is_salvage || !faults.include_honest(lost.iter().copied())
    }
}

/// Those of a group's members that stand for lost disks, in every kind of merge.
///
/// One that was swapped in during a switch does until it has merged, since the disk that it replaces has left with
/// its writes. A map shows only which members may have been, and no swap leaves more than f of them unmerged.
pub fn count_as_lost<T>(
    faults: Faults,
    members: impl IntoIterator<Item = (T, Condition)>,
    may_be_swapped_in: impl Fn(&T) -> bool,
) -> Vec<T> {
    let mut swaps = 0..faults.0;
    let counts = |(member, condition): &(T, Condition)| match condition {
        Condition::Voting => false,
        Condition::Unproven => may_be_swapped_in(member) && swaps.next().is_some(),
        Condition::Lost => true,
    };
    members.into_iter().filter(counts).map(|(member, _)| member).collect()
}

/// What a lookup shows of a candidate that is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding {
    /// Whether it was chosen.
    pub is_decided: bool,
    /// No higher write can ever be chosen below this.
    pub through: Ballot,
}

/// Judges a candidate by the answers of members that count on this basis. Its ballot must be its true one
/// or lower.
pub fn find(tally: &Tally, basis: Basis, declared: &[usize], candidate: Rank) -> Option<Finding> {
    let mut tally = std::borrow::Cow::Borrowed(tally);
    for &member in declared {
        let bounds = Bounds { minimum: Ballot::MAX, watermark: Ballot::MAX, ..Bounds::default() };
        tally.to_mut().add(Answer { member, top: candidate, state: State::Final, bounds });
    }
    let agreeing = Vec::from_iter(tally.agreeing(candidate));
    let agreed = tally.answers().iter().filter(|answer| agreeing.contains(&answer.member));
    let through = basis.reached(tally.faults(), agreed.map(|it| (it.member, it.bounds.minimum)))?;
    let (faults, top) = (tally.faults(), candidate.fingerprint);
    let is_decided = match basis {
        Basis::Voters => tally.is_decided(top),
        // An old disk may show an accept that a promise, which it has lost, came too early to see.
        Basis::Everyone => {
            faults.are_all(tally.holders(top, State::Accepted))
                || faults.include_honest(tally.holders(top, State::Final))
        }
    };
    Some(Finding { is_decided, through })
}

/// The members that keep some top which has been shown from being current in a merge from everyone.
pub fn disputants(tally: &Tally) -> BTreeSet<usize> {
    let dissents = |it: &Answer| {
        tally.answers().iter().any(|shown| tally.agreeing(shown.top).all(|at| at != it.member))
    };
    tally.members(dissents).collect()
}

/// A member's top of one key, on a disk of any age.
#[derive(Clone, Copy, Debug)]
pub struct Holding<'a> {
    /// The member's index in its group.
    pub member: usize,
    /// The top.
    pub top: Fingerprint,
    /// What the member knows of it.
    pub state: State,
    /// The incarnation that it knew of each member, at a time when it voted and had all of its accepted tops.
    pub accepted_in: Option<&'a [u32]>,
}

/// The write whose holders could once have given a certificate: 2f+1 votes, none of which knew a later incarnation
/// of another's member. Such a write stays chosen whatever has become of the disks since.
///
/// A final top stands for a vote in any incarnations, since its holder either is right or could claim any. Each
/// holder's numbers are tried as the latest, so a liar's spoil nothing.
pub fn once_chosen(faults: Faults, holdings: &[Holding]) -> Option<Fingerprint> {
    let certifies = |top: Fingerprint, latest: &[u32]| {
        let is_vote = |it: &&Holding| match it.state {
            State::Final => true,
            State::Accepted => it.accepted_in.is_some_and(|known| {
                known[it.member] == latest[it.member]
                    && known.iter().zip(latest).all(|(known, latest)| known <= latest)
            }),
            State::Copied => false,
        };
        let votes = holdings.iter().filter(|it| it.top == top).filter(is_vote);
        faults.is_quorum(votes.map(|it| it.member))
    };
    holdings.iter().find_map(|it| certifies(it.top, it.accepted_in?).then_some(it.top))
}

/// A quick case of [`find`], for a candidate that f+1 voters hold as final and that needs no watermark to be
/// current. It takes one answer from each voter, from the highest minimum ballot down.
pub fn find_final(faults: Faults, voters: &[Answer], candidate: Rank) -> Option<Finding> {
    let is_final =
        |it: &&Answer| (it.top.fingerprint, it.state) == (candidate.fingerprint, State::Final);
    voters.iter().filter(is_final).nth(faults.0)?;
    let last =
        voters.iter().filter(|it| agrees(it, candidate, candidate.ballot)).nth(2 * faults.0)?;
    Some(Finding { is_decided: true, through: last.bounds.minimum })
}

/// Whether a salvage takes a current write as decided. The members that are not `lost` may be too few to show
/// that, so it is enough that all of them hold it as final. Otherwise every key would need a writer.
pub fn is_salvaged(tally: &Tally, lost: &[usize], candidate: Rank) -> bool {
    let mut intact = tally.answers().iter().filter(|it| !lost.contains(&it.member)).peekable();
    !lost.is_empty()
        && intact.peek().is_some()
        && intact.all(|it| (it.top.fingerprint, it.state) == (candidate.fingerprint, State::Final))
}

/// The *witnesses* against a write in a salvage, which is then *doubted*. Those are the members that lack its key,
/// and say that their watermark and ripe horizon have passed it. `absences` has that claim of each intact one.
///
/// If a witness is honest, the write is dead. If it lies, this may be the last copy of a live key. Nothing on the
/// disks shows which, unless the watermarks of f+1 holders have passed the claim, or the write has expired anyway.
pub fn witnesses(
    tally: &Tally,
    absences: &[(usize, Horizon)],
    write: Rank,
    discard: Option<DiscardTime>,
) -> Vec<usize> {
    let testifies = |(_, dropped): &&(usize, Horizon)| {
        tally.reach(write) < dropped.ballot && discard.is_none_or(|it| dropped.clock < it.time())
    };
    absences.iter().filter(testifies).map(|(member, _)| *member).collect()
}

/// Whether a current candidate may take the place of an open top. That may yet be chosen, unless the
/// candidate is higher or the lookup has seen past it.
pub fn may_replace(open: Rank, candidate: Rank, through: Ballot) -> bool {
    open <= candidate || open.ballot < through
}

/// How far one member's session covers a namespace. It has one once its listing has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cover {
    /// The member's index in its group.
    pub member: usize,
    /// Its condition when the listing ended.
    pub condition: Condition,
    /// What it may have endorsed by then.
    pub endorsed: Ballot,
    /// The replica holds, or has looked up, whatever the member has accepted below this.
    pub allows: Ballot,
    /// The same holds for all that the member had when its listing ended, and for its ceiling.
    pub is_merged: bool,
}

impl Cover {
    /// That of a member that the operator has declared faulty.
    pub fn declared(member: usize) -> Self {
        let (condition, endorsed) = (Condition::Voting, Ballot::ZERO);
        Self { member, condition, endorsed, allows: Ballot::MAX, is_merged: true }
    }
}

/// The highest watermark that the covers allow. The replica's own open tops may still hold it back.
pub fn target(faults: Faults, basis: Basis, covers: &[Cover]) -> Option<Ballot> {
    let counts = |it: &&Cover| basis == Basis::Everyone || it.condition == Condition::Voting;
    basis.reached(faults, covers.iter().filter(counts).map(|it| (it.member, it.allows)))
}

/// The voters from which a replica with this watermark has merged. It must reach their endorsements, since
/// an earlier incarnation of it may stand behind a horizon.
pub fn merged_voters(covers: &[Cover], watermark: Ballot) -> impl Iterator<Item = usize> {
    let counts = move |it: &&Cover| {
        it.condition == Condition::Voting && it.is_merged && it.endorsed <= watermark
    };
    covers.iter().filter(counts).map(|cover| cover.member)
}

/// If a merge from everyone is complete, the highest watermark that any member may have endorsed.
///
/// No writer can decide a key until a quorum votes, so only a lost disk beside such a quorum `may_wait` for its
/// watermark to reach that. For another it is enough that only its own copies hold it back.
pub fn merged_from_everyone(
    faults: Faults,
    covers: &[Cover],
    watermark: Ballot,
    may_wait: bool,
) -> Option<Ballot> {
    let endorsed = covers.iter().map(|cover| cover.endorsed).max()?;
    let has_everyone = faults.are_all(covers.iter().filter(|it| it.is_merged).map(|it| it.member));
    let reach = target(faults, Basis::Everyone, covers).filter(|_| !may_wait).unwrap_or_default();
    (has_everyone && endorsed <= watermark.max(reach)).then_some(endorsed)
}
