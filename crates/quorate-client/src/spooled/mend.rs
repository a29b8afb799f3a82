//! Turns a long list into another in place, and keeps the pages that have the elements of both.
//!
//! A page's name is never used again, and a deleted page leaves a record for a grace. So a list that is deleted and
//! written anew takes more room than it had.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use bytes::Bytes;
use imara_diff::{Algorithm, Diff, InternedInput};
use pollster::block_on;
use quorate_commands::List;

use super::{DAMAGED, Whole};
use crate::{Client, Content, Declared, Error, ErrorKind, Kind, MAX_VALUE, Pager, Version};

/// About the most pieces that it cuts a list into, to compare it.
const MOST_PIECES: usize = 1 << 18;
/// It keeps so many stretches at most, since each makes the head longer. None is under this share of the longest.
const MOST_STRETCHES: usize = 64;
const LEAST_SHARE: usize = 256;
/// Each portion that is put before a stretch makes the head longer too.
const MOST_PORTIONS_BEFORE: usize = 1024;

/// Consecutive elements that both lists have, by their positions in each.
#[derive(Debug, PartialEq)]
struct Stretch {
    old: Range<usize>,
    new: Range<usize>,
}

/// The positions in a new list of the elements that a key has kept, and that list's length.
type Kept = (Vec<Range<usize>>, usize);

/// Gives a list's elements in order, about a record's worth at a time.
fn portions(list: &Whole) -> Box<dyn Iterator<Item = Result<Vec<Bytes>, Error>> + '_> {
    match list {
        Whole::Spooled(list) => list.elements.portions(),
        Whole::InMemory(entry) if entry.kind != Kind::List => Box::new(std::iter::empty()),
        Whole::InMemory(entry) => {
            let (list, mut given) = (List::open(entry.value.clone().into()), 0);
            Box::new(std::iter::from_fn(move || {
                let Some(list) = &list else { return Some(Err(DAMAGED)) };
                let portion = list.portion(given, MAX_VALUE);
                given += portion.len();
                (!portion.is_empty()).then_some(Ok(portion))
            }))
        }
    }
}

/// How many elements and portions a list has.
fn measure(list: &Whole) -> Result<(usize, usize), Error> {
    portions(list).try_fold((0, 0), |(length, count), it| Ok((length + it?.len(), count + 1)))
}

/// Cuts a list into pieces of about `size` elements, where the elements say, so that equal stretches are cut alike. It
/// gives each piece's hash, and the positions between them.
fn cut(list: &Whole, size: u64, hasher: &RandomState) -> Result<(Vec<u64>, Vec<usize>), Error> {
    let (mut hashes, mut bounds, mut hash, mut position) = (Vec::new(), vec![0], 0, 0);
    for portion in portions(list) {
        for element in portion? {
            let own = hasher.hash_one(element);
            (hash, position) = (hasher.hash_one((hash, own)), position + 1);
            if own.is_multiple_of(size) {
                hashes.push(std::mem::take(&mut hash));
                bounds.push(position);
            }
        }
    }
    if bounds.last() != Some(&position) {
        hashes.push(hash);
        bounds.push(position);
    }
    Ok((hashes, bounds))
}

/// The stretches to keep, in order, and the length of `new`.
fn compare(old: &Whole, new: &Whole) -> Result<(Vec<Stretch>, usize), Error> {
    let ((length, count), hasher) = (measure(new)?, RandomState::new());
    let size = (length.max(measure(old)?.0) / MOST_PIECES + 1) as u64;
    let ((before, old), (after, new)) = (cut(old, size, &hasher)?, cut(new, size, &hasher)?);
    let (mut input, ends) = (InternedInput::default(), (before.len(), after.len()));
    input.update_before(before.into_iter());
    input.update_after(after.into_iter());
    let (diff, mut stretches, mut from) =
        (Diff::compute(Algorithm::Myers, &input), Vec::new(), (0, 0));
    let widen = |pieces: Range<u32>| pieces.start as usize..pieces.end as usize;
    let changes = diff.hunks().map(|it| (widen(it.before), widen(it.after)));
    for (gone, added) in changes.chain([(ends.0..ends.0, ends.1..ends.1)]) {
        stretches.push(Stretch {
            old: old[from.0]..old[gone.start],
            new: new[from.1]..new[added.start],
        });
        from = (gone.end, added.end);
    }
    stretches.sort_by_key(|it| std::cmp::Reverse(it.new.len()));
    stretches.truncate(MOST_STRETCHES);
    let least = stretches[0].new.len() / LEAST_SHARE;
    stretches.retain(|it| it.new.len() > least);
    stretches.sort_by_key(|it| it.new.start);
    let mut kept = 0;
    stretches.retain(|it| {
        kept += it.new.len();
        (it.new.end - kept) / length.div_ceil(count) <= MOST_PORTIONS_BEFORE
    });
    Ok((stretches, length))
}

fn is_refused_for_room(error: &Error) -> bool {
    error.kind() == ErrorKind::NoRoom && !error.is_outcome_unknown()
}

impl Client {
    /// Removes from a key what `new` lacks, and gives it the deadline of that. It deletes the key if they share nothing.
    /// Returns whether the key then holds `new`. A full namespace may refuse a part, which [`fill_to`](Self::fill_to)
    /// tries again. It blocks this thread.
    pub fn trim_to(&self, new: &Whole) -> Result<bool, Error> {
        match self.trim(new) {
            Ok(Some((kept, length))) => Ok(kept.iter().map(Range::len).sum::<usize>() == length),
            Ok(None) => self.delete(new.name()).wait().map(|_| false),
            Err(error) if is_refused_for_room(&error) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Gives a key `new`. A long list that has some of its elements keeps those, and takes the others a part at a time.
    /// It blocks this thread.
    pub fn fill_to(&self, new: &Whole) -> Result<(), Error> {
        let Some((kept, _)) = self.trim(new)? else { return self.put_spooled(new) };
        let (mut length, mut start) = (kept.iter().map(Range::len).sum(), 0);
        for portion in portions(new) {
            let portion = portion?;
            let (mut next, end) = (start, start + portion.len());
            for stretch in kept.iter().chain([&(end..end)]) {
                let gap = next..stretch.start.clamp(next, end);
                next = stretch.end.clamp(next, end);
                let added = portion[gap.start - start..gap.end - start].to_vec();
                let (before, at) = (length, gap.start);
                length += gap.len();
                let insert = move |list: &mut List| list.insert_portion(at, &added);
                if !gap.is_empty() && !self.edit(new, (None, before), insert)? {
                    return self.put_spooled(new);
                }
            }
            start = end;
        }
        Ok(())
    }

    /// It does nothing unless the key holds a long list with some of the elements of `new`.
    fn trim(&self, new: &Whole) -> Result<Option<Kept>, Error> {
        let (held, version) = self.get_versioned_content(new.name()).wait()?;
        let Some(Err(head)) = held.map(|it| Whole::of_content(new.name().into(), it)) else {
            return Ok(None);
        };
        let before = List::open(head.content.bytes.clone().into()).ok_or(DAMAGED)?.len();
        let Some(old) = block_on(self.read_exactly(head))? else { return Ok(None) };
        let (stretches, length) = compare(&old, new)?;
        let (kept, positions): (Vec<_>, _) =
            stretches.into_iter().map(|it| (it.old, it.new)).unzip();
        if kept.is_empty() {
            return Ok(None);
        }
        // The last comes first, so that removing one moves none of the rest.
        let (mut gaps, mut end) = (Vec::new(), before);
        for stretch in kept.iter().rev().chain([&(0..0)]) {
            gaps.push(stretch.end..end);
            end = stretch.start;
        }
        let all = gaps.clone();
        let remove = move |list: &mut List| all.iter().for_each(|gap| list.remove(gap.clone()));
        match self.edit(new, (Some(version), before), remove) {
            Err(error) if is_refused_for_room(&error) => {
                self.remove_what_fits(new, before, gaps).and(Err(error))
            }
            edited => Ok(edited?.then_some((positions, length))),
        }
    }

    /// Removes each of these descending gaps by itself. A full namespace refuses one that makes the head longer, and that
    /// must not hold back the others, whose pages make room.
    fn remove_what_fits(
        &self,
        new: &Whole,
        mut length: usize,
        gaps: Vec<Range<usize>>,
    ) -> Result<(), Error> {
        for gap in gaps.into_iter().filter(|it| !it.is_empty()) {
            let removed = gap.len();
            match self.edit(new, (None, length), move |list| list.remove(gap.clone())) {
                Ok(true) => length -= removed,
                Ok(false) => break,
                Err(error) if is_refused_for_room(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Changes the list of `new`'s key, and gives it that deadline. Returns whether it still had this version and length.
    fn edit(
        &self,
        new: &Whole,
        (required, length): (Option<Version>, usize),
        change: impl Fn(&mut List) + Send + 'static,
    ) -> Result<bool, Error> {
        let (key, deadline) =
            (Declared { name: new.name().into(), may_write: true, required }, new.deadline());
        let apply = move |own: &mut [Option<Content<Bytes>>]| {
            let held = own[0].as_ref().filter(|it| it.kind == Kind::List)?;
            let mut list = List::open(held.bytes.clone()).filter(|it| it.len() == length)?;
            change(&mut list);
            own[0] = Some(Content { kind: Kind::List, deadline, bytes: list.encode()? });
            Some(())
        };
        let edited =
            Pager::new(self)
                .transact((usize::MAX, None), vec![key], move |_, own, _, _, _| apply(own).into());
        Ok(edited.wait()?.is_some_and(|it| it.value.is_some()))
    }
}

#[test]
fn a_list_of_more_elements_than_pieces_keeps_nearly_all_that_both_have() {
    let list = |numbers: &mut dyn Iterator<Item = usize>| {
        let data =
            crate::collections::Data::List(numbers.map(|it| it.to_string().into()).collect());
        Whole::in_memory(Vec::new(), data.encode().unwrap())
    };
    let end = 2 * MOST_PIECES;
    let (old, new) = (list(&mut (5000..end + 100)), list(&mut (0..end)));
    let (stretches, length) = compare(&old, &new).unwrap();
    let [Stretch { old, new }] = &stretches[..] else { panic!("{stretches:?}") };
    assert_eq!((old.start + 5000..old.end + 5000, length), (new.clone(), end));
    assert!(new.start < 5200 && new.end > end - 200, "{new:?}");
}
