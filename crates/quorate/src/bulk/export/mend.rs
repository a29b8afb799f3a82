//! Removes lines from a file in place, in steps that a crash can't spoil.
//!
//! The lines that stay move towards the start, over others that may not have been moved for good. So a portion is first
//! written to the end of a second file, its *journal*. Each step can be repeated until the next has been saved.

use std::io;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};

use super::partial::Partial;
use crate::bulk::lines::{self, CLOSE, MAX_LINE};

/// How far it has got.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Mending {
    /// It has read the file up to the first, which ends at the second.
    unread: (u64, u64),
    /// The bytes that are in their places.
    kept: u64,
    /// Where the journal begins, and how much it has.
    journal: (u64, u64),
    /// The lines in those two.
    lines: u64,
}

impl Mending {
    pub(super) fn new(length: u64, journal: u64) -> Self {
        Self { unread: (0, length), kept: 0, journal: (journal, 0), lines: 0 }
    }

    /// Whether the files have all that it still needs.
    pub(super) fn fits(&self, file: &Partial, journal: &Partial) -> Result<bool> {
        let is_read = self.unread.0 == self.unread.1;
        let needed =
            if is_read { self.kept.saturating_sub(CLOSE.len() as u64) } else { self.unread.1 };
        Ok(file.size()? >= needed && journal.size()? >= self.journal.0 + self.journal.1)
    }

    /// Says whether it had anything to do. The caller must then sync both files, and save it.
    pub(super) fn step(
        &mut self,
        (file, journal): (&Partial, &Partial),
        mut is_outdated: impl FnMut(&[u8]) -> io::Result<bool>,
    ) -> Result<bool> {
        if self.journal.1 > 0 {
            file.write_at(self.kept, &journal.read_at(self.journal.0, self.journal.1)?)?;
            self.kept += std::mem::take(&mut self.journal.1);
            return Ok(true);
        }
        let (start, end) = self.unread;
        if start == end {
            return Ok(false);
        }
        let damaged = || format!("{:?} has been changed; delete it to start anew", file.path());
        let (portion, mut kept) =
            (file.read_at(start, (end - start).min(2 * MAX_LINE as u64))?, Vec::new());
        let whole = portion.iter().rposition(|it| *it == b'\n').with_context(damaged)? + 1;
        for line in portion[..whole].split_inclusive(|it| *it == b'\n') {
            if !is_outdated(&lines::name_in(line).with_context(damaged)?)? {
                lines::export_again(self.lines, line, &mut kept);
                self.lines += 1;
            }
        }
        self.unread.0 += whole as u64;
        if start == self.kept && kept.len() == whole {
            self.kept += whole as u64;
        } else {
            journal.write_at(self.journal.0, &kept)?;
            self.journal.1 = kept.len() as u64;
        }
        Ok(true)
    }

    /// Cuts off what is left over, and opens the last line again. Returns the number of lines.
    pub(super) fn finish(self, file: &mut Partial) -> Result<u64> {
        file.cut_at(self.kept.saturating_sub(CLOSE.len() as u64)).map(|()| self.lines)
    }
}

#[test]
fn a_step_can_be_repeated_after_a_crash_that_tore_its_writes() {
    use std::io::Write;

    let directory = tempfile::tempdir().unwrap();
    let [mut file, journal] =
        ["a", "b"].map(|it| Partial::open(&directory.path().join(it)).unwrap());
    let value = "v".repeat(MAX_LINE / 2);
    let line = |n: usize| {
        format!(
            r#"{{"key":"{n}","value":"{}"}}"#,
            &value[..if n < 2 { n } else { value.len() - n }]
        ) + "\n"
    };
    let all = |numbers: &[usize]| {
        let mut bytes = Vec::new();
        (0..)
            .zip(numbers)
            .for_each(|(at, n)| lines::export_again(at, line(*n).as_bytes(), &mut bytes));
        bytes
    };
    file.write_all(&all(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9])).and_then(|()| file.flush()).unwrap();
    let mut saved = Mending::new(file.length(), 0);
    let step = |mut it: Mending| {
        let has_worked =
            it.step((&file, &journal), |name| Ok(matches!(name, b"0" | b"8"))).unwrap();
        has_worked.then_some(it)
    };
    while let Some(lost) = step(saved) {
        let (torn, at, length) = match saved.journal.1 {
            0 => (&journal, 0, lost.journal.1),
            length => (&file, saved.kept, length),
        };
        torn.write_at(at, &vec![0; length as usize]).unwrap();
        assert!(saved.fits(&file, &journal).unwrap());
        saved = step(saved).unwrap();
    }
    assert_eq!(saved.finish(&mut file).unwrap(), 8);
    assert!(
        [std::fs::read(file.path()).unwrap(), CLOSE.into()].concat()
            == all(&[1, 2, 3, 4, 5, 6, 7, 9])
    );
}
