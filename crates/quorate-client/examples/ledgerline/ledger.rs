//! A wallet's ledger, built from operations that are atomic on one key only.
//!
//! | Key | Holds |
//! |---|---|
//! | `account/USER` | The balance, and the latest entry |
//! | `history/USER/N` | The user's Nth entry |
//! | `receipt/USER/SENDER/KEY` | The entry that a transfer made in the user's account |
//! | `credential/USER/LABEL` | A saved credential |
//!
//! A transfer posts an entry to the sender, then one to the recipient. Each posting is one
//! compare-and-swap, and whoever replaces an account's latest entry files its receipt first. So
//! "has this been posted?" always has an answer, any process can repeat any step at any time, and an
//! account's size does not grow with its history.

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join;
use quorate_client::{Client, MAX_NAME};
use serde::{Deserialize, Serialize};
use serde_json::json;

/// A posting gives up after losing this many races. Each race has a winner.
const ATTEMPTS: usize = 1000;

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
}

#[derive(Serialize, Deserialize)]
struct Account {
    cents: u64,
    /// Rises with each entry, so that no two states of an account are equal.
    entries: u64,
    latest: Option<Entry>,
}

// Names are quoted as JSON, so no user's name can reach into another's keys.
fn account_key(user: &str) -> String {
    format!("account/{}", json!(user))
}

fn history_key(user: &str, number: u64) -> String {
    format!("history/{}/{number}", json!(user))
}

fn receipt_key(user: &str, transfer: &Transfer) -> String {
    format!("receipt/{}/{}/{}", json!(user), json!(transfer.from), json!(transfer.key))
}

fn credential_key(user: &str, label: &str) -> String {
    format!("credential/{}/{}", json!(user), json!(label))
}

/// The ledger. After any error, including "outcome unknown", a call is safe to repeat.
#[derive(Clone)]
pub struct Ledger(pub Client);

impl Ledger {
    /// Opens an account. Returns false, and changes nothing, if it exists.
    pub async fn open_account(&self, user: &str, cents: u32) -> Result<bool> {
        let account = Account { cents: cents.into(), entries: 0, latest: None };
        Ok(self.0.create(account_key(user), serde_json::to_vec(&account)?).await?.wrote())
    }

    pub async fn balance(&self, user: &str) -> Result<u64> {
        Ok(self.account(user).await?.1.cents)
    }

    /// Carries out `transfer` once, however often it is called. Returns `Sent` or `Declined`.
    pub async fn transfer(&self, transfer: &Transfer) -> Result<Effect> {
        ensure!(transfer.from != transfer.to, "the sender and the recipient are the same");
        // Otherwise the entry could be posted, and its receipt never filed.
        let fits = |user| receipt_key(user, transfer).len() <= MAX_NAME / 2;
        ensure!(
            fits(&transfer.from) && fits(&transfer.to),
            "the names and the idempotency key are too long"
        );
        // Accounts are never closed, so money that leaves the sender has somewhere to go.
        self.account(&transfer.to).await?;
        let effect = self.post(&transfer.from, transfer).await?;
        if effect == Effect::Sent {
            self.post(&transfer.to, transfer).await?;
        }
        Ok(effect)
    }

    /// Delivers whatever `user` sent in transfers that were interrupted and never retried.
    pub async fn settle(&self, user: &str) -> Result<()> {
        for Entry { transfer, effect } in self.history(user).await? {
            if effect == Effect::Sent {
                self.post(&transfer.to, &transfer).await?;
            }
        }
        Ok(())
    }

    /// The user's entries, oldest first.
    pub async fn history(&self, user: &str) -> Result<Vec<Entry>> {
        let (_, account) = self.account(user).await?;
        let filed = self.0.multi_get((1..account.entries).map(|n| history_key(user, n))).await;
        let mut entries = Vec::new();
        for entry in filed {
            entries.push(serde_json::from_slice(&entry?.context("an entry is missing")?)?);
        }
        entries.extend(account.latest);
        Ok(entries)
    }

    /// Saves a card token or the like. Servers see neither it nor whose it is.
    pub async fn save_credential(&self, user: &str, label: &str, secret: &[u8]) -> Result<()> {
        self.0.put(credential_key(user, label), secret).await?;
        Ok(())
    }

    pub async fn credential(&self, user: &str, label: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(credential_key(user, label)).await?)
    }

    /// The account as stored, and parsed.
    async fn account(&self, user: &str) -> Result<(Vec<u8>, Account)> {
        let stored = self.0.get(account_key(user)).await?;
        let stored = stored.with_context(|| format!("{user:?} has no account"))?;
        let account = serde_json::from_slice(&stored)?;
        Ok((stored, account))
    }

    /// Enters `transfer` in the account of `user`, unless it is there already.
    async fn post(&self, user: &str, transfer: &Transfer) -> Result<Effect> {
        for _ in 0..ATTEMPTS {
            let (stored, account) = self.account(user).await?;
            self.file_latest(user, &account).await?;
            // Every entry up to the state just read now has a receipt. If a later one is this
            // transfer's, the swap below fails.
            if let Some(receipt) = self.0.get(receipt_key(user, transfer)).await? {
                let entry: Entry = serde_json::from_slice(&receipt)?;
                ensure!(entry.transfer == *transfer, "the key was used for another transfer");
                return Ok(entry.effect);
            }
            let amount = u64::from(transfer.cents);
            let (cents, effect) = match account.cents.checked_sub(amount) {
                _ if user == transfer.to => (account.cents + amount, Effect::Received),
                Some(rest) => (rest, Effect::Sent),
                None => (account.cents, Effect::Declined),
            };
            let latest = Some(Entry { transfer: transfer.clone(), effect });
            let next =
                serde_json::to_vec(&Account { cents, entries: account.entries + 1, latest })?;
            let swap = self.0.compare_and_swap(account_key(user), Some(&stored), Some(&next));
            if swap.await?.wrote() {
                return Ok(effect);
            }
        }
        bail!("the account of {user:?} is too busy; try again")
    }

    /// Everyone who files an entry writes the same bytes, so plain puts are enough.
    async fn file_latest(&self, user: &str, account: &Account) -> Result<()> {
        if let Some(entry) = &account.latest {
            let bytes = serde_json::to_vec(entry)?;
            let history = self.0.put(history_key(user, account.entries), &bytes);
            try_join(history, self.0.put(receipt_key(user, &entry.transfer), &bytes)).await?;
        }
        Ok(())
    }
}
