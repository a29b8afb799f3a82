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

use super::data::{Data, Recipe};
use super::ledger::{Audit, Ledger, Transfer, inspect, persist};
use super::target::{Target, Words};
use super::workload::Workload;

/// In the order of the recipes.
const SCRIPTS: [&str; 2] = [
    include_str!("../../../../workloads/payment.lua"),
    include_str!("../../../../workloads/ledger.lua"),
];
static DIGESTS: LazyLock<[String; 2]> = LazyLock::new(|| {
    SCRIPTS.map(|it| hex::encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, it.as_bytes())))
});

const FUNDS: i64 = 1_000_000_000;
const AMOUNT: i64 = 3;
/// How long a rate limit's counter lasts. It is short, so that a short run meets its deadlines.
const LIMIT_MS: &str = "10000";
const IN_FLIGHT: usize = 128;
const LINES_AT_ONCE: i64 = 2_000;

const OPEN: &str = "
    if redis.call('SET', KEYS[1], ARGV[1], 'NX') and #ARGV > 1 then
        redis.call('RPUSH', KEYS[2], unpack(ARGV, 2))
    end
    return {}";
const STATE: &str =
    "return {redis.call('GET', KEYS[1]) or '0', tostring(redis.call('LLEN', KEYS[2]))}";
const OPEN_LEDGER: &str = "
    if redis.call('EXISTS', KEYS[2]) == 0 then
        redis.call('RPUSH', KEYS[2], ARGV[1] .. ' 0 opened', unpack(ARGV, 2))
    end
    return {}";
const STATE_OF_LEDGER: &str = "
    return {redis.call('LINDEX', KEYS[2], -1):match('^%S+'), tostring(redis.call('LLEN', KEYS[2]))}";

#[derive(Deserialize)]
struct Line {
    order: String,
    change: String,
}

impl Line {
    fn parse(recipe: Recipe, line: &[u8]) -> Option<Self> {
        match recipe {
            Recipe::Payment => serde_json::from_slice(line).ok(),
            Recipe::Ledger => {
                let (change, order) =
                    str::from_utf8(line).ok()?.split_once(' ')?.1.split_once(' ')?;
                Some(Self { order: order.into(), change: change.into() })
            }
        }
    }
}

pub fn script(recipe: Recipe) -> &'static str {
    SCRIPTS[recipe as usize]
}

fn balance(account: u64) -> String {
    format!("balance/{account:016x}")
}

fn history(recipe: Recipe, account: u64) -> String {
    let prefix = if recipe == Recipe::Ledger { "account" } else { "history" };
    format!("{prefix}/{account:016x}")
}

/// What the order of a payment that took effect holds.
fn record(recipe: Recipe, Transfer { from, to, .. }: Transfer) -> String {
    match recipe {
        Recipe::Payment => format!("{AMOUNT} {}", balance(to)),
        Recipe::Ledger => {
            format!("paid 0 {AMOUNT} {} {} ", history(recipe, from), history(recipe, to))
        }
    }
}

/// The idempotency key. Its last part is as long and as irregular as a UUID.
pub fn order(Transfer { from, id, .. }: Transfer) -> String {
    let noise = id.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!("order/{from:016x}/{noise:016x}{id:016x}")
}

fn words<'a>(words: impl IntoIterator<Item = &'a str>) -> Words {
    words.into_iter().map(Vec::from).collect()
}

/// The commands that make a payment. The last one's reply has the outcome.
pub fn commands(data: Data, payment: Transfer) -> Vec<Words> {
    let pay = command(data.recipe, payment);
    if payment.from % 100 >= data.limited_percent.into() {
        return vec![pay];
    }
    let limit = format!("limit/{:016x}", payment.from);
    let (count, expire) = (words(["INCR", &limit]), words(["PEXPIRE", &limit, LIMIT_MS, "NX"]));
    vec![words(["MULTI"]), count, expire, pay, words(["EXEC"])]
}

fn command(recipe: Recipe, payment: Transfer) -> Words {
    let Transfer { from, to, .. } = payment;
    let (order, [payer, payee]) = (order(payment), [from, to].map(|it| history(recipe, it)));
    let arguments = match recipe {
        Recipe::Payment => vec!["5".into(), order, balance(from), balance(to), payer, payee],
        Recipe::Ledger => vec!["3".into(), order, payer, payee, "paid".into()],
    };
    let mut command = words(["EVALSHA", &DIGESTS[recipe as usize]]);
    command.extend(arguments.into_iter().chain([AMOUNT.to_string()]).map(Vec::from));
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
        let (funds, history) = (FUNDS.to_string(), history(data.recipe, account));
        let open = [OPEN, OPEN_LEDGER][data.recipe as usize];
        let mut command = words(["EVAL", open, "2", &balance(account), &history, &funds]);
        command.extend((0..lines).map(|line| {
            let order = order(Transfer { from: account, to: account, id: line.into() });
            match data.recipe {
                Recipe::Payment => serde_json::json!({"order": order, "change": "0"}).to_string(),
                Recipe::Ledger => format!("{FUNDS} 0 {order}"),
            }
            .into()
        }));
        persist(slot, |slot| target.command(slot, command.clone())).await.map(drop)
    };
    let opened = stream::iter(indexes.enumerate()).map(open).buffer_unordered(IN_FLIGHT);
    opened.map(|opened| opened.ok_or(())).try_collect().await.ok()
}

/// An account's balance, and its history at that moment.
async fn read(
    target: &dyn Target,
    slot: usize,
    (recipe, account): (Recipe, u64),
) -> Option<(Vec<u8>, Words)> {
    let (state, history) = ([STATE, STATE_OF_LEDGER][recipe as usize], history(recipe, account));
    let call = async |command: Words| persist(slot, |it| target.command(it, command.clone())).await;
    let state = call(words(["EVAL", state, "2", &balance(account), &history])).await?;
    let [funds, length] = <[Vec<u8>; 2]>::try_from(state).ok()?;
    let (length, mut lines) = (number(&length).ok()?, Words::new());
    for first in (0..length).step_by(LINES_AT_ONCE as usize) {
        let [first, last] = [first, length.min(first + LINES_AT_ONCE) - 1].map(|it| it.to_string());
        lines.extend(call(words(["LRANGE", &history, &first, &last])).await?);
    }
    Some((funds, lines))
}

fn number(text: &[u8]) -> anyhow::Result<i64> {
    Ok(std::str::from_utf8(text)?.parse()?)
}

/// Checks one account. `expected` has, for each order of this process, the change that it made, if any.
fn check(
    funds: &[u8],
    (recipe, lines): (Recipe, &[Vec<u8>]),
    expected: &BTreeMap<String, Option<i64>>,
) -> anyhow::Result<()> {
    let (mut sum, mut seen) = (FUNDS, BTreeSet::new());
    for line in lines {
        let Line { order, change } = Line::parse(recipe, line).context("a line is damaged")?;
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
pub async fn audit(ledger: &Ledger, target: &dyn Target, recipe: Recipe) -> Audit {
    let audit = try_audit(ledger, target, recipe).await;
    ledger.unless_unsettled(audit)
}

async fn try_audit(ledger: &Ledger, target: &dyn Target, recipe: Recipe) -> Option<Audit> {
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
        if found != is_applied.then(|| record(recipe, payment).into()) {
            audit.wrong.push(format!("{} does not fit its payment's outcome", order(payment)));
        }
    }
    let verdicts = stream::iter(accounts.into_iter().enumerate()).map(async |(slot, account)| {
        let (funds, lines) = read(target, slot, (recipe, account.0)).await.ok_or(())?;
        let fault = check(&funds, (recipe, &lines), &account.1).err();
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
            check((FUNDS + gain).to_string().as_bytes(), (Recipe::Payment, &lines), &expected)
                .is_ok()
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
