//! A wallet's ledger, in which each transfer is one transaction.
//!
//! | Key | Holds |
//! |---|---|
//! | `account/USER` | The balance, and the name of the latest entry |
//! | `entry/USER/SENDER/KEY` | What a transfer did to the account, and the name of the entry before |
//! | `credential/USER/LABEL` | A saved credential |
//!
//! The sender's entry is also the transfer's idempotency key. A transfer's keys don't depend on what
//! it reads, so a client can merge many payments to one busy account.

use anyhow::{Context, Result, ensure};
use quorate_client::{Client, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::json;

/// An order to move money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The idempotency key, which the sender chooses. Orders that share it are one transfer.
    pub key: String,
    pub from: String,
    pub to: String,
    pub cents: u32,
}

/// What a transfer did to one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Sent,
    Received,
    /// The sender had too little. This is final for the idempotency key.
    Declined,
}

/// A line of an account's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub transfer: Transfer,
    pub effect: Effect,
    previous: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Account {
    cents: u64,
    latest: Option<String>,
}

// Names are quoted as JSON, so no user's name can reach into another's keys.
fn key(kind: &str, names: &[&str]) -> String {
    names.iter().fold(kind.into(), |key, name| format!("{key}/{}", json!(name)))
}

fn account(user: &str, stored: Option<Vec<u8>>) -> Result<Account> {
    Ok(serde_json::from_slice(&stored.with_context(|| format!("{user:?} has no account"))?)?)
}

/// The ledger. After any error, including "outcome unknown", a call is safe to repeat.
#[derive(Clone)]
pub struct Ledger(pub Client);

impl Ledger {
    /// Opens an account. Returns false, and changes nothing, if it exists.
    pub async fn open_account(&self, user: &str, cents: u32) -> Result<bool> {
        let account = serde_json::to_vec(&Account { cents: cents.into(), latest: None })?;
        Ok(self.0.create(key("account", &[user]), account).await?.wrote())
    }

    /// The users' balances at one instant.
    pub async fn balances(&self, users: &[&str]) -> Result<Vec<u64>> {
        let stored = self.0.snapshot(users.iter().map(|user| key("account", &[user]))).await?;
        users.iter().zip(stored).map(|(user, stored)| Ok(account(user, stored)?.cents)).collect()
    }

    /// Carries out `transfer` once, however often it is called. Returns `Sent` or `Declined`.
    pub async fn transfer(&self, transfer: &Transfer) -> Result<Effect> {
        let Transfer { key: order, from, to, cents } = transfer;
        ensure!(from != to, "the sender and the recipient are the same");
        let (account_key, entry_key) =
            (|user| key("account", &[user]), |user| key("entry", &[user, from, order]));
        let committed = self.0.transact(async |tx: &mut Transaction| {
            let [payer, payee, done] =
                tx.get_many([account_key(from), account_key(to), entry_key(from)]).await?;
            if let Some(done) = done {
                let done: Entry = serde_json::from_slice(&done)?;
                ensure!(done.transfer == *transfer, "the key was used for another transfer");
                return Ok(done.effect);
            }
            let (payer, payee) = (account(from, payer)?, account(to, payee)?);
            let mut post = |user, cents, previous, effect| {
                let entry = Entry { transfer: transfer.clone(), effect, previous };
                tx.set(entry_key(user), json!(entry).to_string());
                tx.set(
                    account_key(user),
                    json!(Account { cents, latest: Some(entry_key(user)) }).to_string(),
                );
                effect
            };
            let Some(rest) = payer.cents.checked_sub(u64::from(*cents)) else {
                return Ok(post(from, payer.cents, payer.latest, Effect::Declined));
            };
            post(to, payee.cents + u64::from(*cents), payee.latest, Effect::Received);
            Ok(post(from, rest, payer.latest, Effect::Sent))
        });
        Ok(committed.await?.value)
    }

    /// The user's entries, newest first.
    pub async fn history(&self, user: &str) -> Result<Vec<Entry>> {
        let mut next = account(user, self.0.get(key("account", &[user])).await?)?.latest;
        let mut entries = Vec::new();
        while let Some(name) = next {
            let entry: Entry =
                serde_json::from_slice(&self.0.get(name).await?.context("an entry is missing")?)?;
            next = entry.previous.clone();
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Saves a card token or the like. Servers see neither it nor whose it is.
    pub async fn save_credential(&self, user: &str, label: &str, secret: &[u8]) -> Result<()> {
        Ok(self.0.put(key("credential", &[user, label]), secret).await.map(drop)?)
    }

    pub async fn credential(&self, user: &str, label: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(key("credential", &[user, label])).await?)
    }
}
