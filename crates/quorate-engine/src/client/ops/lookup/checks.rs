//! A lookup that only compares its keys' fingerprints with earlier ones, for a single job.
//!
//! It has no second round. A key on which the members differ counts as changed, and its caller gets it.

use smallvec::{SmallVec, smallvec};

use super::{Lookup, Readers, Wanted};
use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::ops::task::Phase;
use crate::client::{Cipher, Client, Progress, Success};
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::rules::columns::{self, Tally};

pub(super) struct Checks {
    job: JobId,
    /// Both are in the order of the columns.
    expected: Vec<Fingerprint>,
    unchanged: Box<[bool]>,
}

impl<C: Cipher> Client<C> {
    /// It is a later step of reads that the flow controller has admitted, so it leaves at once.
    pub(crate) fn check_all(&mut self, job: JobId, id: Id, keys: Vec<(Id, Fingerprint)>) {
        let group = self.cx.group_of(&id);
        if keys.is_empty() || keys.iter().any(|(id, _)| self.cx.group_of(id) != group) {
            // A new map has parted them.
            return self.cx.jobs.succeed(job, Success::default());
        }
        let wanted =
            |(id, _): &(Id, _)| Wanted { id: *id, readers: Readers::new(), needs_value: false };
        let mut reads = Vec::from_iter(keys.iter().map(wanted));
        // A new map makes the job a get of this key, which says nothing of the others.
        reads[0].readers = smallvec![job];
        let (expected, unchanged) =
            keys.into_iter().map(|(_, it)| (it, false)).unzip::<_, _, _, Vec<_>>();
        let checks = Some(Checks { job, expected, unchanged: unchanged.into() });
        self.start(group, |cx, round| {
            Phase::Lookup(Lookup { checks, ..Lookup::new(cx, round, reads, None) }.into())
        });
    }
}

impl Lookup {
    /// Settles the keys that need none of the members that are still `awaited`, of which there are so many.
    pub(super) fn compare(&mut self, cx: &mut Context<impl Cipher>, awaited: usize) -> Progress {
        let Checks { job, expected, unchanged } = self.checks.as_mut().expect("it only checks");
        let answered = self.columns.iter().enumerate();
        let columns: SmallVec<[_; 10]> = answered
            .filter_map(|(place, column)| Some((place, &column.as_ref()?.found.fingerprints[..])))
            .collect();
        let threshold = cx.threshold();
        self.open.retain(|&number| match columns::tally(threshold, &columns, number.into()) {
            Tally::Agreed(agreed) => {
                unchanged[usize::from(number)] = agreed == expected[usize::from(number)];
                cx.counters.count_read(1);
                false
            }
            Tally::Short(by) => by <= awaited,
        });
        if !self.open.is_empty() {
            return Progress::Waiting;
        }
        let unchanged = Some(std::mem::take(unchanged));
        cx.jobs.succeed(*job, Success { unchanged, ..Success::default() });
        Progress::Finished
    }
}
