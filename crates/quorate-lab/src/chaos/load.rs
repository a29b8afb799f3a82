//! A client process that keeps a few keys busy, and records all that it sends and gets.

use std::io::Read;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use quorate_client::{Client, ClientConfig};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::door::{Door, Failed, Operation};
use crate::history::{Action, Entry, Outcome, Value, Writer};

const THREADS: u32 = 6;
/// Those of process 0 are left for the reads that end a run.
const IDS_PER_PROCESS: u32 = 100;
/// All clients work on one window of keys, and move to the next together. So keys are contended,
/// and yet most are left alone after their last write, which a later one would hide the loss of.
const WINDOW_KEYS: u64 = 24;
const WINDOW_MICROS: u64 = 700_000;

/// One of `chaos`'s clients. It runs until its standard input ends.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The client configuration.
    #[arg(long)]
    pub config: PathBuf,
    /// Go through the gateway at this address, instead of the library.
    #[arg(long)]
    pub gateway: Option<String>,
    /// Where to record the history.
    #[arg(long)]
    pub history: PathBuf,
    /// Differs for every client of a run.
    #[arg(long)]
    pub number: u32,
    /// The run's seed.
    #[arg(long)]
    pub seed: u64,
    /// When the run began, in microseconds on the machine's monotonic clock.
    #[arg(long)]
    pub origin: u64,
}

/// Microseconds on a clock that all processes of this machine share.
pub(super) fn clock() -> u64 {
    crate::bench::clock::now() / 1000
}

/// The first key of the window that clients work on now.
pub(super) fn window(origin: u64) -> u64 {
    (clock() - origin) / WINDOW_MICROS * WINDOW_KEYS
}

pub(super) fn is_counter(key: u64) -> bool {
    key.is_multiple_of(8)
}

/// Runs the client.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let history = Mutex::new(Writer::create(&args.history)?);
    let certificate_log = Some(args.history.with_extension("certificates"));
    let config = ClientConfig { certificate_log, ..ClientConfig::load(&args.config)? };
    let library = Client::from_config(&config)?.with_timeout(Duration::from_secs(2));
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for thread in 0..THREADS {
            let door = match &args.gateway {
                Some(address) => Door::gateway(address)?,
                None => Door::Library(library.clone()),
            };
            let client = args.number * IDS_PER_PROCESS + thread;
            let recorder = Recorder::new(door, client, args.origin, &history);
            let rng = Xoshiro256PlusPlus::seed_from_u64(args.seed ^ u64::from(client) << 32);
            let stop = &stop;
            threads.push(scope.spawn(move || work(recorder, rng, stop)));
        }
        let ended = std::io::stdin().read(&mut [0]);
        stop.store(true, Ordering::Relaxed);
        ended?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("a client panicked"))
    })
}

fn work(mut recorder: Recorder, mut rng: impl RngExt, stop: &AtomicBool) -> anyhow::Result<()> {
    while !stop.load(Ordering::Relaxed) {
        let key = window(recorder.origin) + rng.random_range(0..WINDOW_KEYS);
        let is_deleted = key % 8 == 1;
        let result = match rng.random_range(0..100) {
            0..10 => recorder.perform(rng.random_range(0..=key), Operation::Get)?,
            10..50 => recorder.perform(key, Operation::Get)?,
            _ if is_counter(key) => recorder.perform(key, Operation::Increment)?,
            50..60 if is_deleted => recorder.perform(key, Operation::Delete)?,
            50..70 => recorder.perform(key, Operation::Put(recorder.fresh_value()))?,
            70..80 => recorder.perform(key, Operation::Replace(recorder.fresh_value()))?,
            _ => match recorder.perform(key, Operation::Get)? {
                Ok(Action::Get { found: expected }) => {
                    let new = recorder.fresh_value();
                    recorder.perform(key, Operation::Swap { expected, new })?
                }
                failed => failed,
            },
        };
        let pause_ms = result.map_or_else(
            |failed| {
                eprintln!("{} us: key {key}: {}", clock() - recorder.origin, failed.why);
                100
            },
            |_| 4,
        );
        thread::sleep(Duration::from_micros(rng.random_range(0..pause_ms * 1000)));
    }
    Ok(())
}

/// Performs one operation at a time, and records each.
pub(super) struct Recorder<'a> {
    door: Door,
    client: u32,
    origin: u64,
    performed: u32,
    history: &'a Mutex<Writer>,
}

impl<'a> Recorder<'a> {
    pub fn new(door: Door, client: u32, origin: u64, history: &'a Mutex<Writer>) -> Self {
        Self { door, client, origin, performed: 0, history }
    }

    /// Unique to the next operation.
    pub fn fresh_value(&self) -> Value {
        (u64::from(self.client) + 1) * 100_000_000 + u64::from(self.performed)
    }

    /// The outer error is the recording's, and the inner one the store's.
    pub fn perform(
        &mut self,
        key: u64,
        operation: Operation,
    ) -> anyhow::Result<Result<Action, Failed>> {
        let (id, client, action) = (self.fresh_value(), self.client, operation.intent());
        self.performed += 1;
        let record = |entry: &Entry| {
            let mut history = self.history.lock().expect("a client panicked");
            history.record(id, entry).and_then(|()| history.flush())
        };
        let start = clock() - self.origin;
        let pending = Entry { client, key, action, start, end: start, outcome: Outcome::Pending };
        if action.is_write() {
            record(&pending)?;
        }
        let result = self.door.perform(key, operation);
        let (action, outcome) = match result {
            Ok(action) => (action, Outcome::Done),
            Err(Failed { may_apply: true, .. }) => (action, Outcome::Unknown),
            Err(Failed { may_apply: false, .. }) => (action, Outcome::NotApplied),
        };
        record(&Entry { action, outcome, end: clock() + 1 - self.origin, ..pending })?;
        Ok(result)
    }
}
