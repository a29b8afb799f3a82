//! Checks transfers: each has all of its rows or none, and each balance is the sum of those that took effect.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};

use super::data::{self, Data};
use super::report::Counts;
use super::target::{Call, Target};
use crate::history::{Outcome, Value};

const IN_FLIGHT: usize = 1024;
const PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Transfer {
    pub from: u64,
    pub to: u64,
    pub id: Value,
}

impl Transfer {
    pub fn idempotency_key(self) -> Vec<u8> {
        let [done, ..] = data::transfer_names(self.id);
        done
    }
}

/// One process's transfers, or its payments.
#[derive(Default)]
pub struct Ledger {
    applied: Vec<Transfer>,
    unknown: Vec<Transfer>,
    /// Those whose outcome was unknown, and that have not taken effect.
    ended: Vec<Transfer>,
    refused: Vec<Transfer>,
}

/// What a process found of its transfers once all had ended.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Audit {
    /// For each account, what these transfers have added, and what it holds.
    accounts: BTreeMap<u64, (i64, Option<Vec<u8>>)>,
    /// What is missing, damaged or should not be there.
    pub wrong: Vec<String>,
    /// How many transfers it could not check, since the store did not answer.
    unchecked: u64,
}

impl Ledger {
    pub fn note(&mut self, transfer: Transfer, outcome: Outcome) {
        match outcome {
            Outcome::Done => &mut self.applied,
            Outcome::NotApplied => &mut self.refused,
            _ => &mut self.unknown,
        }
        .push(transfer);
    }

    /// Learns the unknown outcomes, by settling the idempotency key that `name` gives for each.
    pub async fn settle(&mut self, target: &dyn Target, name: fn(Transfer) -> Vec<u8>) {
        let Some(found) = inspect(target, self.unknown.iter().copied().map(name), true).await
        else {
            return;
        };
        for (transfer, done) in self.unknown.drain(..).zip(found) {
            if done.is_some() { &mut self.applied } else { &mut self.ended }.push(transfer);
        }
    }

    /// Each transfer whose outcome is known, and whether it took effect.
    pub fn outcomes(&self) -> impl Iterator<Item = (Transfer, bool)> {
        let lists = [(&self.applied, true), (&self.ended, false), (&self.refused, false)];
        lists
            .into_iter()
            .flat_map(|(list, is_applied)| list.iter().map(move |&it| (it, is_applied)))
    }

    /// Call it once every process has settled.
    pub async fn audit(&self, target: &dyn Target, data: Data) -> Audit {
        self.unless_unsettled(self.try_audit(target, data).await)
    }

    /// The audit, if it ended and every outcome is known. Otherwise all transfers count as unchecked.
    pub fn unless_unsettled(&self, audit: Option<Audit>) -> Audit {
        let unchecked = (self.applied.len() + self.unknown.len() + self.refused.len()) as u64;
        audit.filter(|_| self.unknown.is_empty()).unwrap_or(Audit { unchecked, ..Audit::default() })
    }

    async fn try_audit(&self, target: &dyn Target, data: Data) -> Option<Audit> {
        let mut audit = Audit::default();
        for (Transfer { from, to, .. }, is_applied) in self.outcomes() {
            audit.accounts.entry(from).or_default().0 -= i64::from(is_applied);
            audit.accounts.entry(to).or_default().0 += i64::from(is_applied);
        }
        for (transfers, is_applied) in [(&self.applied, true), (&self.ended, false)] {
            for part in transfers.chunks(16 * IN_FLIGHT) {
                let names = || part.iter().flat_map(|it| data::transfer_names(it.id));
                let row = |it: &Transfer| data.value(it.from, it.id);
                let rows = part.iter().flat_map(|it| [b"1".to_vec(), row(it), row(it)]);
                let pairs = inspect(target, names(), false).await?.into_iter().zip(rows);
                let is_right = pairs.map(|(found, row)| found == is_applied.then_some(row));
                audit.wrong.extend(names().zip(is_right).filter(|it| !it.1).map(|(name, _)| {
                    format!("{} does not fit its transfer's outcome", name.escape_ascii())
                }));
            }
        }
        let names = audit.accounts.keys().map(|&key| data::name(key).into());
        let balances = inspect(target, names, false).await?;
        audit.accounts.values_mut().zip(balances).for_each(|(it, balance)| it.1 = balance);
        Some(audit)
    }
}

/// Makes a call until it succeeds, or the store seems to be gone.
pub async fn persist<T>(mut slot: usize, call: impl Fn(usize) -> Call<T>) -> Option<T> {
    let tries = async {
        loop {
            match call(slot).await {
                Ok(answer) => return answer,
                // The next slot may use another gateway.
                Err(_) => slot += 1,
            }
            sleep(PAUSE).await;
        }
    };
    timeout(PATIENCE, tries).await.ok()
}

/// Reads keys. Returns `None` if the store seems to be gone.
pub async fn inspect(
    target: &dyn Target,
    names: impl Iterator<Item = Vec<u8>>,
    settles: bool,
) -> Option<Vec<Option<Vec<u8>>>> {
    let read = async |(slot, name): (usize, Vec<u8>)| {
        persist(slot, |slot| target.inspect(slot, name.clone(), settles)).await.ok_or(())
    };
    stream::iter(names.enumerate()).map(read).buffered(IN_FLIGHT).try_collect().await.ok()
}

/// Adds the verdict on all processes' transfers. Balances are left out if the accounts `are_shared` with other runs.
pub fn check(audits: Vec<Audit>, are_shared: bool, counts: &mut Counts) {
    let unchecked: u64 = audits.iter().map(|audit| audit.unchecked).sum();
    let accounts = || audits.iter().flat_map(|audit| &audit.accounts);
    let mut sums = BTreeMap::<u64, i64>::new();
    accounts().for_each(|(key, (added, _))| *sums.entry(*key).or_default() += added);
    let mut wrong = BTreeMap::new();
    for (&key, (_, found)) in accounts().filter(|_| unchecked == 0 && !are_shared) {
        let (found, sum) =
            (found.as_deref().unwrap_or(b"0").escape_ascii().to_string(), sums[&key]);
        if found != sum.to_string() {
            wrong.insert(
                key,
                format!("account {key:016x} holds {found}, but its transfers add up to {sum}"),
            );
        }
    }
    let rows = audits.iter().flat_map(|audit| audit.wrong.clone());
    let wrong = Vec::from_iter(wrong.into_values().chain(rows));
    counts.undecided_keys += unchecked;
    counts.wrong_keys += wrong.len() as u64;
    counts.examples.extend(wrong);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::target::Request;
    use crate::history::Action;

    const DATA: Data = Data {
        run: 1,
        session: 2,
        counter: 2,
        value_bytes: 8,
        recipe: crate::bench::data::Recipe::Payment,
        limited_percent: 0,
    };

    #[derive(Default)]
    struct Store(BTreeMap<Vec<u8>, Vec<u8>>);

    impl Store {
        fn apply(&mut self, Transfer { from, to, id }: Transfer) {
            for (name, change) in [(data::name(from), -1), (data::name(to), 1)] {
                self.0.insert(
                    name.into(),
                    data::moved(self.0.get(&name[..]).map(|it| &it[..]), change),
                );
            }
            let rows = ["1".into(), DATA.value(from, id), DATA.value(from, id)];
            self.0.extend(data::transfer_names(id).into_iter().zip(rows));
        }
    }

    impl Target for Store {
        fn call(&self, _: usize, _: u64, _: Request) -> Call<Action> {
            unreachable!()
        }

        fn multi_get(&self, _: usize, _: Vec<u64>) -> Call<Vec<Option<Value>>> {
            unreachable!()
        }

        fn inspect(&self, _: usize, name: Vec<u8>, _: bool) -> Call<Option<Vec<u8>>> {
            Box::pin(std::future::ready(Ok(self.0.get(&name).cloned())))
        }
    }

    #[tokio::test]
    async fn a_transfer_that_is_lost_doubled_partial_or_applied_after_a_refusal_is_wrong() {
        use Outcome::{Done, NotApplied, Unknown};
        // Its outcome, how often it took effect, whether it then lost a row, and the wrong keys.
        for (outcome, times, is_partial, wrong) in [
            (Done, 1, false, 0),
            (Unknown, 0, false, 0),
            (Unknown, 1, false, 0),
            (NotApplied, 0, false, 0),
            (Done, 0, false, 5),
            (Done, 2, false, 2),
            (Unknown, 2, false, 2),
            (Done, 1, true, 1),
            (NotApplied, 1, false, 2),
        ] {
            let (mut store, mut audits, mut counts) =
                (Store::default(), Vec::new(), Counts::default());
            let [own, other] = [1, 2].map(|id| Transfer { from: id, to: 0, id });
            std::iter::repeat_n(own, times).chain([other]).for_each(|it| store.apply(it));
            store.0.retain(|name, _| !is_partial || *name != data::transfer_names(own.id)[2]);
            for (transfer, outcome) in [(own, outcome), (other, Done)] {
                let mut ledger = Ledger::default();
                ledger.note(transfer, outcome);
                ledger.settle(&store, Transfer::idempotency_key).await;
                audits.push(ledger.audit(&store, DATA).await);
            }
            check(audits, false, &mut counts);
            assert_eq!(
                (counts.wrong_keys, counts.undecided_keys),
                (wrong, 0),
                "{outcome:?} {times}"
            );
        }
    }
}
