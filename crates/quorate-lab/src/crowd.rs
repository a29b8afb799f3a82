//! A crowd of Redis callers that all repeat one command.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Buf, BytesMut};
use futures_util::future::try_join_all;
use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// Have many connections repeat one Redis command, and print their outcomes as JSON.
#[derive(clap::Args)]
pub struct Args {
    /// The gateways, to which the callers are dealt.
    #[arg(long, required = true, value_delimiter = ',')]
    gateway: Vec<SocketAddr>,
    /// How many connections there are.
    #[arg(long)]
    callers: usize,
    /// How many commands each sends together, before it waits for their replies.
    #[arg(long, default_value_t = 1)]
    depth: usize,
    /// Send no more than this many times a second in all.
    #[arg(long)]
    rate: Option<f64>,
    /// Seconds before the rate is measured. Errors count from the start.
    #[arg(long, default_value_t = 3)]
    warmup: u64,
    /// Seconds for which the rate is measured.
    #[arg(long, default_value_t = 10)]
    duration: u64,
    /// The command. `{caller}` stands for a number of its connection and its place in the pipeline, and
    /// `{call}` for a name that no other call has.
    #[arg(required = true)]
    words: Vec<String>,
}

#[derive(Default, Serialize)]
struct Counts {
    per_second: f64,
    succeeded: u64,
    /// By their text, with no transaction's id.
    errors: BTreeMap<String, u64>,
    /// The median, the 99th percentile and the longest of the measured calls that succeeded.
    milliseconds: Vec<f32>,
}

impl Args {
    /// Runs the crowd to its end.
    pub fn run(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        println!("{}", serde_json::to_string(&runtime.block_on(self.measure())?)?);
        Ok(())
    }

    async fn measure(&self) -> Result<Counts> {
        let mut callers = Vec::new();
        for address in self.gateway.iter().cycle().take(self.callers) {
            callers.push(Caller::connect(*address).await?);
        }
        let start = Instant::now() + Duration::from_secs(self.warmup);
        let runs = callers.into_iter().enumerate().map(|(at, it)| self.repeat(it, at, start));
        let mut total = Counts::default();
        for counts in try_join_all(runs).await? {
            total.per_second += counts.per_second;
            total.succeeded += counts.succeeded;
            total.milliseconds.extend(counts.milliseconds);
            for (error, count) in counts.errors {
                *total.errors.entry(error).or_default() += count;
            }
        }
        let mut all = std::mem::take(&mut total.milliseconds);
        all.sort_unstable_by(f32::total_cmp);
        let places = [50, 99, 100].map(|percent| all.len().saturating_sub(1) * percent / 100);
        total.milliseconds.extend(places.into_iter().filter_map(|place| all.get(place)));
        Ok(total)
    }

    async fn repeat(&self, mut caller: Caller, number: usize, start: Instant) -> Result<Counts> {
        let measured = start..start + Duration::from_secs(self.duration);
        let mut counts = Counts::default();
        let gap = Duration::from_secs_f64(self.rate.map_or(0.0, |it| self.callers as f64 / it));
        let mut due = Instant::now() + gap.mul_f64(number as f64 / self.callers as f64);
        while Instant::now() < measured.end {
            if Instant::now() < due {
                tokio::time::sleep_until(due).await;
            }
            let sent = Instant::now();
            due = sent + gap;
            let requests = (0..self.depth).map(|place| self.request(number * self.depth + place));
            caller.stream.write_all(&Vec::from_iter(requests).concat()).await?;
            for _ in 0..self.depth {
                if let OwnedFrame::Error(text) = caller.reply().await? {
                    let cause = text.split(';').next().unwrap_or_default();
                    *counts.errors.entry(cause.into()).or_default() += 1;
                    continue;
                }
                counts.succeeded += 1;
                if measured.contains(&Instant::now()) {
                    counts.per_second += 1.0 / self.duration as f64;
                    counts.milliseconds.push(sent.elapsed().as_secs_f32() * 1000.0);
                }
            }
        }
        Ok(counts)
    }

    fn request(&self, caller: usize) -> Vec<u8> {
        let (caller, call) = (caller.to_string(), format!("{:016x}", rand::random::<u64>()));
        let fill = |word: &String| word.replace("{caller}", &caller).replace("{call}", &call);
        redis::Cmd::new().arg(Vec::from_iter(self.words.iter().map(fill))).get_packed_command()
    }
}

struct Caller {
    stream: TcpStream,
    input: BytesMut,
}

impl Caller {
    /// It gives a name, as most libraries do.
    async fn connect(address: SocketAddr) -> Result<Self> {
        let mut caller =
            Self { stream: TcpStream::connect(address).await?, input: BytesMut::new() };
        let naming =
            redis::cmd("CLIENT").arg(&["SETINFO", "LIB-NAME", "crowd"]).get_packed_command();
        caller.stream.set_nodelay(true)?;
        caller.stream.write_all(&naming).await?;
        caller.reply().await?;
        Ok(caller)
    }

    async fn reply(&mut self) -> Result<OwnedFrame> {
        loop {
            if let Some((reply, length)) = decode(&self.input)? {
                self.input.advance(length);
                return Ok(reply);
            }
            self.input.reserve(1024);
            ensure!(self.stream.read_buf(&mut self.input).await? > 0, "a gateway has hung up");
        }
    }
}
