//! The encoding of a lookup's answers. Most tops share their bound with the one before, or are absent like it.

use std::io::{Error, ErrorKind, Read, Result, Write};
use std::mem::replace;

use borsh::BorshSerialize;

use super::{MAX_RUNS, RUN};
use crate::bounded;
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::bounds::State;
use crate::record::Fingerprint;

pub(super) type Runs<Top = (Rank, State)> = Vec<Option<Vec<Top>>>;

/// The parts of a top that differ from the one before, and its state.
type Delta = (Option<Ballot>, Option<Fingerprint>, State);

fn map<A, B>(runs: &Runs<A>, mut each: impl FnMut(&A) -> B) -> Runs<B> {
    runs.iter().map(|run| Some(run.as_ref()?.iter().map(&mut each).collect())).collect()
}

pub(super) fn write(runs: &Runs, out: &mut impl Write) -> Result<()> {
    let mut last = Rank::ABSENT;
    let delta = |&(top @ Rank { ballot, fingerprint }, state): &(Rank, State)| -> Delta {
        let last = replace(&mut last, top);
        let ballot = Some(ballot).filter(|it| *it != last.ballot);
        (ballot, Some(fingerprint).filter(|it| *it != last.fingerprint), state)
    };
    map(runs, delta).serialize(out)
}

pub(super) fn read(bytes: &mut impl Read) -> Result<Runs> {
    let (mut top, mut is_canonical) = (Rank::ABSENT, true);
    let deltas = bounded::items(bytes, MAX_RUNS, bounded::optional::<RUN, Delta>)?;
    let runs = map(&deltas, |&(ballot, fingerprint, state)| {
        is_canonical &= ballot != Some(top.ballot) && fingerprint != Some(top.fingerprint);
        top.ballot = ballot.unwrap_or(top.ballot);
        top.fingerprint = fingerprint.unwrap_or(top.fingerprint);
        (top, state)
    });
    is_canonical
        .then_some(runs)
        .ok_or_else(|| Error::new(ErrorKind::InvalidData, "a repeated part"))
}
