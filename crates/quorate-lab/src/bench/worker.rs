//! Client processes, and how the bench drives them through their standard streams.
//!
//! | The bench sends | The process | It answers |
//! |---|---|---|
//! | its number and the plan | connects and preloads | one byte |
//! | the start time, then each end of the window | runs | one byte |
//! | null | makes the final reads | its log |
//!
//! A process exits when its input closes, so none outlives the bench.

use std::io::{BufReader, BufWriter, Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use super::args::{Pace, Plan};
use super::generator::{Generator, Window};
use super::log::Log;
use super::target::Address;

const FAILED: &str = "a client process failed";

/// A running client process.
pub struct Worker(Child);

impl Worker {
    pub fn spawn(plan: &Plan, process: u32) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("bench-worker").stdin(Stdio::piped()).stdout(Stdio::piped());
        if matches!(plan.address, Address::Library { clients: 2.., .. })
            || matches!(plan.pace, Pace::Open(_))
        {
            // A virtual machine can take 5 ms over a fresh huge page. The growing log would add that
            // to an open loop's latency, and each of many clients' threads would take several.
            command.env("MIMALLOC_ALLOW_THP", "0");
        }
        let mut worker = Self(command.spawn().context("can't start a client process")?);
        worker.tell(&(process, plan))?;
        Ok(worker)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn tell(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        self.0.stdin.as_mut().expect("piped").write_all(line.as_bytes()).context(FAILED)
    }

    /// Waits for it to finish its current phase.
    pub fn wait(&mut self) -> anyhow::Result<()> {
        self.0.stdout.as_mut().expect("piped").read_exact(&mut [0]).ok().context(FAILED)
    }

    pub fn finish(mut self) -> anyhow::Result<Log> {
        self.tell(&())?;
        borsh::from_reader(&mut BufReader::new(self.0.stdout.as_mut().expect("piped")))
            .context(FAILED)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The body of a client process.
pub fn serve() -> anyhow::Result<()> {
    let (sender, mut lines) = mpsc::channel(1);
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(Result::ok) {
            let _ = sender.blocking_send(line);
        }
        std::process::exit(1);
    });
    let mut out = BufWriter::new(std::io::stdout());
    let mut signal = || out.write_all(&[0]).and_then(|()| out.flush());
    let log =
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (process, plan) = next(&mut lines).await?;
            let mut generator = Generator::connect(plan, process).await?;
            generator.preload().await?;
            signal()?;
            let (start, window) = (next(&mut lines).await?, Window::default());
            let learn_window = async {
                window.from.set(Some(next(&mut lines).await?));
                window.until.set(Some(next(&mut lines).await?));
                Ok(())
            };
            tokio::try_join!(learn_window, generator.run(start, &window))?;
            signal()?;
            next::<()>(&mut lines).await?;
            generator.finish().await
        })?;
    borsh::to_writer(&mut out, &log)?;
    Ok(out.flush()?)
}

async fn next<T: DeserializeOwned>(lines: &mut mpsc::Receiver<String>) -> anyhow::Result<T> {
    Ok(serde_json::from_str(&lines.recv().await.context("the bench has gone")?)?)
}
