//! The wallet's payment script: its keys, the accounts that it needs, and the check of their books.
//!
//! Each account's balance must be its opening funds plus its history's lines. An order that took
//! effect must have one line in each party's history, and any other none. Both hold beside other runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::Context;
use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::data::Data;
use super::ledger::{Audit, Ledger, Transfer, inspect, persist};
use super::target::{Target, Words};
use super::workload::Workload;

pub const SCRIPT: &str = include_str!("../../../../workloads/payment.lua");
static DIGEST: LazyLock<String> =
    LazyLock::new(|| hex::encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, SCRIPT.as_bytes())));

const FUNDS: i64 = 1_000_000_000;
const AMOUNT: i64 = 3;
const IN_FLIGHT: usize = 128;
const LINES_AT_ONCE: i64 = 2_000;

const OPEN: &str = "
    if redis.call('SET', KEYS[1], ARGV[1], 'NX') and #ARGV > 1 then
        redis.call('RPUSH', KEYS[2], unpack(ARGV, 2))
    end
    return {}";
const STATE: &str =
    "return {redis.call('GET', KEYS[1]) or '0', tostring(redis.call('LLEN', KEYS[2]))}";

#[derive(Deserialize)]
struct Line {
    order: String,
    change: String,
}

fn balance(account: u64) -> String {
    format!("balance/{account:016x}")
}

fn history(account: u64) -> String {
    format!("history/{account:016x}")
}

/// The idempotency key. Its last part is as long and as irregular as a UUID.
pub fn order(Transfer { from, id, .. }: Transfer) -> String {
    let noise = id.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!("order/{from:016x}/{noise:016x}{id:016x}")
}

fn words<'a>(words: impl IntoIterator<Item = &'a str>) -> Words {
    words.into_iter().map(Vec::from).collect()
}

/// The command that makes a payment.
pub fn command(payment: Transfer) -> Words {
    let Transfer { from, to, .. } = payment;
    let keys = [order(payment), balance(from), balance(to), history(from), history(to)];
    let mut command = words(["EVALSHA", &DIGEST, "5"]);
    command.extend(keys.into_iter().chain([AMOUNT.to_string()]).map(Vec::from));
    command
}

/// Opens those of these accounts that are new. Returns `None` if the store stopped answering.
pub async fn open(
    target: &dyn Target,
    data: Data,
    workload: &Workload,
    indexes: impl Iterator<Item = u32>,
) -> Option<()> {
    let open = async |(slot, index): (usize, u32)| {
        let (account, most) = (data.account_key(index), workload.history_lines);
        let lines = if index < workload.keys { 2 * most } else { index % (most + 1) };
        let funds = FUNDS.to_string();
        let mut command = words(["EVAL", OPEN, "2", &balance(account), &history(account), &funds]);
        command.extend((0..lines).map(|line| {
            let order = order(Transfer { from: account, to: account, id: line.into() });
            serde_json::json!({"order": order, "change": "0"}).to_string().into()
        }));
        persist(slot, |slot| target.command(slot, command.clone())).await.map(drop)
    };
    let opened = stream::iter(indexes.enumerate()).map(open).buffer_unordered(IN_FLIGHT);
    opened.map(|opened| opened.ok_or(())).try_collect().await.ok()
}

/// An account's balance, and its history at that moment.
async fn read(target: &dyn Target, slot: usize, account: u64) -> Option<(Vec<u8>, Words)> {
    let call = async |command: Words| persist(slot, |it| target.command(it, command.clone())).await;
    let state = call(words(["EVAL", STATE, "2", &balance(account), &history(account)])).await?;
    let [funds, length] = <[Vec<u8>; 2]>::try_from(state).ok()?;
    let (length, mut lines) = (number(&length).ok()?, Words::new());
    for first in (0..length).step_by(LINES_AT_ONCE as usize) {
        let [first, last] = [first, length.min(first + LINES_AT_ONCE) - 1].map(|it| it.to_string());
        lines.extend(call(words(["LRANGE", &history(account), &first, &last])).await?);
    }
    Some((funds, lines))
}

fn number(text: &[u8]) -> anyhow::Result<i64> {
    Ok(std::str::from_utf8(text)?.parse()?)
}

/// Checks one account. `expected` has, for each order of this process, the change that it made, if any.
fn check(
    funds: &[u8],
    lines: &[Vec<u8>],
    expected: &BTreeMap<String, Option<i64>>,
) -> anyhow::Result<()> {
    let (mut sum, mut seen) = (FUNDS, BTreeSet::new());
    for line in lines {
        let Line { order, change } = serde_json::from_slice(line).context("a line is damaged")?;
        let change = number(change.as_bytes())?;
        let is_right = expected.get(&order).is_none_or(|made| *made == Some(change));
        anyhow::ensure!(is_right, "{order} has a line of {change}, which does not fit its outcome");
        anyhow::ensure!(seen.insert(order), "an order has two lines");
        sum += change;
    }
    let lost = expected.iter().find(|(order, made)| made.is_some() && !seen.contains(*order));
    anyhow::ensure!(lost.is_none(), "{lost:?} has no line");
    let funds = number(funds)?;
    anyhow::ensure!(funds == sum, "it holds {funds}, but its history adds up to {sum}");
    Ok(())
}

/// Checks a process's payments, once it has settled them.
pub async fn audit(ledger: &Ledger, target: &dyn Target) -> Audit {
    let audit = try_audit(ledger, target).await;
    ledger.unless_unsettled(audit)
}

async fn try_audit(ledger: &Ledger, target: &dyn Target) -> Option<Audit> {
    let mut audit = Audit::default();
    let mut accounts = BTreeMap::<u64, BTreeMap<String, Option<i64>>>::new();
    for (payment, is_applied) in ledger.outcomes() {
        for (account, change) in [(payment.from, -AMOUNT), (payment.to, AMOUNT)] {
            accounts
                .entry(account)
                .or_default()
                .insert(order(payment), is_applied.then_some(change));
        }
    }
    let records = inspect(target, ledger.outcomes().map(|it| order(it.0).into()), false).await?;
    for ((payment, is_applied), found) in ledger.outcomes().zip(records) {
        if found != is_applied.then(|| format!("{AMOUNT} {}", balance(payment.to)).into()) {
            audit.wrong.push(format!("{} does not fit its payment's outcome", order(payment)));
        }
    }
    let verdicts = stream::iter(accounts.into_iter().enumerate()).map(async |(slot, account)| {
        let (funds, lines) = read(target, slot, account.0).await.ok_or(())?;
        let fault = check(&funds, &lines, &account.1).err();
        Ok::<_, ()>(fault.map(|fault| format!("account {:016x}: {fault:#}", account.0)))
    });
    let faults: Vec<_> = verdicts.buffer_unordered(IN_FLIGHT).try_collect().await.ok()?;
    audit.wrong.extend(faults.into_iter().flatten());
    Some(audit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_that_is_lost_doubled_partial_or_applied_after_a_refusal_is_wrong() {
        let expected = BTreeMap::from([("paid".into(), Some(3)), ("refused".into(), None)]);
        let is_right = |gain: i64, lines: &[(&str, i64)]| {
            let line = |(order, change): &(&str, i64)| {
                serde_json::json!({"order": order, "change": change.to_string()}).to_string().into()
            };
            let lines: Words = lines.iter().map(line).collect();
            check((FUNDS + gain).to_string().as_bytes(), &lines, &expected).is_ok()
        };
        assert!(is_right(3, &[("paid", 3)]));
        assert!(is_right(0, &[("another run's", -3), ("paid", 3)]));
        assert!(!is_right(0, &[]), "lost");
        assert!(!is_right(6, &[("paid", 3), ("paid", 3)]), "doubled");
        assert!(!is_right(0, &[("paid", 3)]), "a line, and no money");
        assert!(!is_right(3, &[]), "money, and no line");
        assert!(!is_right(-3, &[("paid", -3)]), "the wrong way round");
        assert!(!is_right(6, &[("paid", 3), ("refused", 3)]), "applied after a refusal");
    }
}
