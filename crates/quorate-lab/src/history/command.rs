//! `quorate-lab check`.

use std::path::PathBuf;

use anyhow::ensure;

use super::{Entry, Summary, check, plant_faults, read_all};

/// Check that recorded histories, taken together, are linearizable.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Histories whose times come from one clock.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also plant faults in copies of the record, and fail unless each is found.
    #[arg(long)]
    plant: bool,
}

impl Args {
    /// Fails on a wrong answer, or if a key can't be decided.
    pub fn run(&self) -> anyhow::Result<()> {
        let mut entries = read_all(&self.files)?;
        entries.sort_unstable_by_key(|entry| (entry.key, entry.start));
        let Summary { operations, unknown, keys, undecided } = check(&entries)?;
        if self.plant {
            let each = |(kind, count)| format!("{count} {kind}");
            let planted = Vec::from_iter(plant_faults(&entries)?.into_iter().map(each));
            println!("planted and found: {}", planted.join(", "));
        }
        let unread = entries.chunk_by(|a, b| a.key == b.key).filter(|key| is_unread(key)).count();
        println!("unread: {unread} keys were not read after their last saved write");
        let counts =
            format!("{operations} operations on {keys} keys, {unknown} of unknown outcome");
        ensure!(
            undecided == 0,
            "no fault was found in {counts}, but {undecided} keys are undecided"
        );
        println!("linearizable: {counts}");
        Ok(())
    }
}

/// Whether the loss of one key's last saved write would go unseen.
fn is_unread(entries: &[Entry]) -> bool {
    let done = || entries.iter().filter(|entry| entry.is_done());
    let saved = done().filter(|entry| entry.action.is_write()).map(|write| write.end).max();
    saved.is_some_and(|saved| !done().any(|get| get.action.reads().is_some() && get.start > saved))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Action, Outcome};

    #[test]
    fn only_an_answered_read_that_began_after_a_write_covers_it() {
        let entry = |action, start, outcome| Entry {
            client: 0,
            key: 7,
            action,
            start,
            end: start + 10,
            outcome,
        };
        let put = |start, outcome| entry(Action::Put { value: start }, start, outcome);
        let get = |start, outcome| entry(Action::Get { found: Some(0) }, start, outcome);
        let saved = put(0, Outcome::Done);
        assert!(is_unread(&[saved]));
        assert!(is_unread(&[saved, get(10, Outcome::Done)]));
        assert!(is_unread(&[saved, get(11, Outcome::NotApplied)]));
        assert!(is_unread(&[saved, get(11, Outcome::Done), put(30, Outcome::Done)]));
        assert!(!is_unread(&[saved, get(11, Outcome::Done), put(30, Outcome::Unknown)]));
        assert!(!is_unread(&[put(0, Outcome::Pending)]));
    }
}
