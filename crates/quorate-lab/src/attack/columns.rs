//! Lies in the answer to a lookup.
//!
//! Every attack on a single key's read applies to a lookup too, one cell at a time. The
//! attacks here are on its shape.

use quorate_protocol::record::{Fingerprint, Key, Namespace, Stamp};
use quorate_protocol::wire::{Answer, Cell, Found, Lookup, Reply, RequestId, Want};
use rand::RngExt;

use super::catalog::{Attack, Lie};
use super::scene::{Question, Scene};

/// Takes `found` apart into the replies that its keys would have got alone, lets `edit` replace each,
/// and puts it together again. A replacement that is no answer to such a question is left out.
pub(crate) fn edit_cells(
    (namespace, request): (Namespace, RequestId),
    (lookup, values): (&Lookup, (u16, u16)),
    found: &mut Found,
    mut edit: impl FnMut(Question, &Reply) -> Option<Reply>,
) {
    let mut honest = std::mem::take(&mut found.cells).into_iter().peekable();
    for (number, &id) in lookup.reads.iter().enumerate() {
        let key = Key { namespace, id };
        let cell = honest.next_if(|cell| usize::from(cell.0) == number).map(|cell| cell.1);
        let has_value = (values.0..values.1).contains(&(number as u16));
        let want = if has_value { Want::Value } else { Want::Fingerprint };
        let alone = found.alone(request, number, cell.clone());
        let cell = match alone.and_then(|alone| edit(Question::Read(key, want), &alone)) {
            Some(Reply::Holds { answer, .. }) => {
                let cell;
                (found.fingerprints[number], cell) = split(&key, answer);
                cell
            }
            _ => cell,
        };
        found.cells.extend(cell.map(|cell| (number as u16, cell)));
    }
}

fn split(key: &Key, answer: Answer) -> (Fingerprint, Option<Cell>) {
    match answer {
        Answer::Absent => (Fingerprint::ABSENT, None),
        Answer::Fingerprint(fingerprint) => (fingerprint, None),
        Answer::Value { version, ciphertext } => {
            let fingerprint = Fingerprint::of(&Stamp::of(version, &ciphertext).leaf(key));
            (fingerprint, Some(Cell::Value { version, ciphertext }))
        }
        Answer::Record(record) => (record.fingerprint(), Some(Cell::Record(record))),
    }
}

/// Gives a column that is short, long, permuted or wrong in one place, or values under other keys.
pub struct BadColumns;

impl Attack for BadColumns {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Reply::Found { request, found } = honest else { return None };
        let mut found = found.clone();
        let Found { fingerprints, cells, .. } = &mut *found;
        let at = scene.props.rng.random_range(0..fingerprints.len().max(1));
        match scene.pick(&[0, 1, 2, 3, 4, 5]) {
            0 => fingerprints.truncate(at),
            1 => fingerprints.insert(at, Fingerprint::ABSENT),
            2 => fingerprints.rotate_left(at),
            3 => fingerprints.get_mut(at)?.0[0] ^= 1,
            4 => cells.iter_mut().for_each(|cell| cell.0 += 1),
            _ => cells.reverse(),
        }
        Some(Lie::Instead(Reply::Found { request: *request, found }))
    }
}

/// Answers a lookup at once, says that its values are on the disk, and never sends them.
pub struct StalledValues;

impl Attack for StalledValues {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Reply::Found { request, found } = honest else { return None };
        let cells = found.cells.iter().map(|cell| (cell.0, Cell::Deferred)).collect();
        let found =
            Box::new(Found { fingerprints: found.fingerprints.clone(), cells, clock: found.clock });
        Some(Lie::Instead(Reply::Found { request: *request, found }))
    }
}
