//! What each member of a group has listed for each id, beside the copy of that id.

use std::collections::HashMap;

use quorate_protocol::listing::{Page, Witnesses};
use quorate_protocol::record::{Fingerprint, Id};
use smallvec::SmallVec;

/// What the finished lists say of an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Verdict {
    /// 2f+1 lack it.
    #[default]
    Absent,
    /// 2f+1 show this record.
    Agreed(Fingerprint),
    Disputed,
}

#[derive(Default)]
struct Row<C> {
    /// Each record that is the last that some members listed, with those members.
    listed: SmallVec<[(Fingerprint, Witnesses); 1]>,
    /// How many lists had begun when it was last changed.
    changed_at: u32,
    /// The verdict from before the get that made the copy.
    basis: Verdict,
    copy: C,
}

pub(super) struct Views<C> {
    rows: HashMap<Id, Row<C>>,
    quorum: u32,
    lists_begun: u32,
    /// Each member, with that count just after its present list began.
    began_at: Vec<(Witnesses, u32)>,
}

/// The members whose present lists had begun when a row was last changed. The others may have lost
/// what the row says of them.
fn current(began_at: &[(Witnesses, u32)], changed_at: u32) -> Witnesses {
    began_at.iter().filter(|(_, began)| *began <= changed_at).fold(0, |all, (one, _)| all | one)
}

impl<C: Default> Views<C> {
    pub(super) fn new(quorum: usize) -> Self {
        Self { rows: HashMap::new(), quorum: quorum as u32, lists_begun: 0, began_at: Vec::new() }
    }

    pub(super) fn add(&mut self, page: Page) {
        let Page { member, ids, fingerprints, is_first } = page;
        if is_first {
            self.lists_begun += 1;
            self.began_at.retain(|(other, _)| *other != member);
            self.began_at.push((member, self.lists_begun));
        }
        for (id, fingerprint) in ids.into_iter().zip(fingerprints) {
            let row = self.rows.entry(id).or_default();
            let others = current(&self.began_at, row.changed_at) & !member;
            row.changed_at = self.lists_begun;
            row.listed.iter_mut().for_each(|(_, members)| *members &= others);
            row.listed.retain(|(_, members)| *members != 0);
            match row.listed.iter_mut().find(|(listed, _)| *listed == fingerprint) {
                Some((_, members)) => *members |= member,
                None => row.listed.push((fingerprint, member)),
            }
        }
    }

    /// The ids whose copies the lists of `finished` do not confirm, each with their verdict.
    ///
    /// If 2f+1 members showed a record before a get, and 2f+1 show it after, the get found that
    /// record, and nothing higher had been saved when the later lists were asked for.
    pub(super) fn unconfirmed(&self, finished: Witnesses) -> Vec<(Id, Verdict)> {
        let is_quorum = |members: Witnesses| members.count_ones() >= self.quorum;
        let verdict = |row: &Row<C>| {
            let counted = finished & current(&self.began_at, row.changed_at);
            let mut lacking = finished;
            for &(fingerprint, members) in &row.listed {
                if is_quorum(members & counted) {
                    return Verdict::Agreed(fingerprint);
                }
                lacking &= !(members & counted);
            }
            if is_quorum(lacking) { Verdict::Absent } else { Verdict::Disputed }
        };
        let check = |(&id, row): (&Id, &Row<C>)| {
            let verdict = verdict(row);
            (verdict == Verdict::Disputed || verdict != row.basis).then_some((id, verdict))
        };
        self.rows.iter().filter_map(check).collect()
    }

    /// The copy of `id`, to be brought up to a get that began after the lists gave `basis`.
    pub(super) fn renew(&mut self, id: Id, basis: Verdict) -> &mut C {
        let row = self.rows.entry(id).or_default();
        row.basis = basis;
        &mut row.copy
    }

    pub(super) fn take_copies(&mut self) -> impl Iterator<Item = (Id, C)> + use<C> {
        std::mem::take(&mut self.rows).into_iter().map(|(id, row)| (id, row.copy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: Id = Id([1; 16]);

    fn record(number: u8) -> Fingerprint {
        Fingerprint(std::array::from_fn(|_| number))
    }

    fn list(views: &mut Views<()>, member: Witnesses, number: u8, is_first: bool) {
        views.add(Page { member, ids: vec![ID], fingerprints: vec![record(number)], is_first });
    }

    /// Four members, of which the first three have listed record 1, and a copy of that.
    fn copied() -> Views<()> {
        let mut views = Views::new(3);
        [1, 2, 4].into_iter().for_each(|member| list(&mut views, member, 1, true));
        assert_eq!(views.unconfirmed(0b0111), [(ID, Verdict::Agreed(record(1)))]);
        views.renew(ID, Verdict::Agreed(record(1)));
        assert_eq!(views.unconfirmed(0b0111), []);
        views
    }

    #[test]
    fn a_liar_and_a_laggard_do_not_confirm_a_copy() {
        let mut views = copied();
        list(&mut views, 4, 2, false);
        assert_eq!(views.unconfirmed(0b0111), [(ID, Verdict::Disputed)]);
        views.renew(ID, Verdict::Disputed);
        assert_eq!(views.unconfirmed(0b0111), [(ID, Verdict::Disputed)]);
    }

    #[test]
    fn a_list_confirms_nothing_before_its_end() {
        assert_eq!(copied().unconfirmed(0b1011), [(ID, Verdict::Disputed)]);
    }

    #[test]
    fn a_list_that_begins_again_voids_the_last() {
        let mut views = copied();
        views.add(Page { member: 4, ids: Vec::new(), fingerprints: Vec::new(), is_first: true });
        assert_eq!(views.unconfirmed(0b0111), [(ID, Verdict::Disputed)]);
        list(&mut views, 1, 1, false);
        assert_eq!(views.unconfirmed(0b0111), [(ID, Verdict::Disputed)]);
        list(&mut views, 4, 1, false);
        assert_eq!(views.unconfirmed(0b0111), []);
    }

    #[test]
    fn a_liar_alone_costs_no_get() {
        let mut views = copied();
        list(&mut views, 8, 2, true);
        let (ids, fingerprints) = (vec![Id([2; 16])], vec![record(3)]);
        views.add(Page { member: 8, ids, fingerprints, is_first: false });
        assert_eq!(views.unconfirmed(0b1111), []);
    }
}
