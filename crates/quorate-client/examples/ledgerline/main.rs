//! Ledgerline, a small wallet service: accounts, history, saved credentials and transfers.
//!
//! ```text
//! cargo run --example ledgerline -- client.toml open alice 10000
//! cargo run --example ledgerline -- client.toml open bob 0
//! cargo run --example ledgerline -- client.toml transfer order-1 alice bob 2500
//! cargo run --example ledgerline -- client.toml show alice
//! ```

mod ledger;

use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use ledger::{Entry, Ledger, Transfer};
use quorate_client::{Client, MAX_VALUE};

/// A wallet's ledger on Quorate.
#[derive(Parser)]
struct Arguments {
    /// The client's configuration file.
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Open an account.
    Open { user: String, cents: u32 },
    /// Move money. Repeating it with the same key moves nothing more.
    Transfer { key: String, from: String, to: String, cents: u32 },
    /// Print a user's history and balance.
    Show { user: String },
    /// Save a credential from standard input.
    SaveCredential { user: String, label: String },
    /// Print a saved credential.
    Credential { user: String, label: String },
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { config, command } = Arguments::parse();
    let ledger = Ledger(Client::open(config)?);
    match command {
        Command::Open { user, cents } => {
            let opened = ledger.open_account(&user, cents).await?;
            println!("{}", if opened { "Opened" } else { "Already open" });
        }
        Command::Transfer { key, from, to, cents } => {
            println!("{:?}", ledger.transfer(&Transfer { key, from, to, cents }).await?);
        }
        Command::Show { user } => {
            for Entry { transfer, effect, .. } in ledger.history(&user).await?.into_iter().rev() {
                let Transfer { key, from, to, cents } = transfer;
                println!("{effect:?}: {cents} cents from {from:?} to {to:?}, key {key:?}");
            }
            println!("Balance: {} cents", ledger.balances(&[&user]).await?[0]);
        }

        Command::SaveCredential { user, label } => {
            let mut secret = Vec::new();
            std::io::stdin().take(MAX_VALUE as u64 + 1).read_to_end(&mut secret)?;
            ledger.save_credential(&user, &label, &secret).await?;
        }
        Command::Credential { user, label } => {
            let secret = ledger.credential(&user, &label).await?.context("no such credential")?;
            std::io::stdout().write_all(&secret)?;
        }
    }
    Ok(())
}
