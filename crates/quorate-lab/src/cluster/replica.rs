//! The process of a replica that lies, keeps a transcript, or plays an earlier release.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use quorate_member::{Event, Machine, Output};
use quorate_protocol::map::Map;
use quorate_protocol::status::Status;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{MAX_FRAME, Request, read_frame_or, write_frame};

use crate::attack::{Liar, Lies, Plot};

/// In a liar's runtime directory: a JSON object that counts its lies by kind.
pub const LIES_FILE: &str = "lies.json";
const REPORT_EVERY: Duration = Duration::from_millis(100);

/// Run a replica that lies. It keeps the count in lies.json, in its runtime directory.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The replica's configuration.
    #[arg(long, value_name = "PATH")]
    config: PathBuf,
    /// A built-in attack, or a script's path. Without one, it is honest.
    #[arg(long, value_name = "NAME_OR_SCRIPT")]
    attack: Option<String>,
    /// The seed that it shares with the other liars.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Which of the liars it is, from 0.
    #[arg(long, default_value_t = 0)]
    rank: u8,
    /// Append every frame that it sends or receives to this file.
    #[arg(long, value_name = "PATH")]
    transcript: Option<PathBuf>,
    /// Play a release that lacks the kind of request whose frames begin with this byte. That kind must have an id.
    #[arg(long, value_name = "KIND")]
    lacks: Option<u8>,
}

impl Args {
    /// Serves until a signal ends it.
    pub fn run(&self) -> anyhow::Result<()> {
        tracing_subscriber::fmt().with_writer(io::stderr).with_ansi(false).init();
        let config = quorate_replica::Config::load(&self.config)?;
        let key = config.key()?;
        let script = self.attack.as_deref().map(super::load_script).transpose()?;
        let (seed, rank) = (self.seed, self.rank.into());
        let plot = Plot { script: script.unwrap_or_default(), seed, rank };
        let open = |path: &Path| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| path.display().to_string())
        };
        let transcript = self.transcript.as_deref().map(open).transpose()?;

        let tally = Tally::default();
        let (serving, ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            let (tally, dir) = (&tally, &config.runtime_dir);
            scope.spawn(move || {
                let mut running = true;
                while running {
                    // The directory may be missing for now, as after a reboot.
                    let _ = tally.write(dir);
                    running = ended.recv_timeout(REPORT_EVERY) == Err(RecvTimeoutError::Timeout);
                }
            });
            let _serving = serving;
            quorate_replica::serve_with(&config, |replica| {
                tally.lives().push(Lies::default());
                let liar = Liar::new(replica, key.clone(), plot.clone());
                Observed { liar, tally, transcript: transcript.as_ref(), lacks: self.lacks }
            })
        })
    }
}

/// The lies of each machine that this process has run. Damage starts a new one.
#[derive(Default)]
struct Tally(Mutex<Vec<Lies>>);

impl Tally {
    fn lives(&self) -> MutexGuard<'_, Vec<Lies>> {
        self.0.lock().expect("never poisoned")
    }

    fn write(&self, dir: &Path) -> io::Result<()> {
        let mut totals = BTreeMap::<&str, u64>::new();
        for (kind, count) in self.lives().iter().flat_map(Lies::by_kind) {
            *totals.entry(kind).or_default() += count;
        }
        let draft = dir.join("lies.draft");
        fs::write(&draft, serde_json::to_vec(&totals)?)?;
        fs::rename(draft, dir.join(LIES_FILE))
    }
}

struct Observed<'a, M> {
    liar: Liar<M>,
    tally: &'a Tally,
    transcript: Option<&'a File>,
    lacks: Option<u8>,
}

/// What a release that lacks this `kind` makes of a request. The frame gets a kind that this one lacks too, and
/// is then read as the transport reads it.
fn as_read_without(kind: u8, request: &Request) -> Option<Request> {
    let mut frame = Vec::new();
    write_frame(&mut frame, request);
    *frame.get_mut(size_of::<u32>()).filter(|own| **own == kind)? = u8::MAX;
    let read = read_frame_or(&frame, MAX_FRAME, Request::stand_in);
    read.expect("the kind has an id").map(|(request, _)| request)
}

impl<M> Observed<'_, M> {
    fn transcribe(&self, message: &impl borsh::BorshSerialize) {
        let Some(mut file) = self.transcript else { return };
        let mut frame = Vec::new();
        write_frame(&mut frame, message);
        file.write_all(&frame).expect("a transcript with a gap would prove nothing");
    }
}

impl<M: Machine> Machine for Observed<'_, M> {
    fn handle(&mut self, now: Now, mut event: Event) {
        if let (Event::Request(_, request), Some(kind)) = (&mut event, self.lacks)
            && let Some(unknown) = as_read_without(kind, request)
        {
            *request = unknown;
        }
        match &event {
            Event::Request(_, request) => self.transcribe(request),
            Event::PeerReply(_, reply) => self.transcribe(reply),
            _ => {}
        }
        self.liar.handle(now, event);
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let earlier = outputs.len();
        self.liar.poll(now, outputs);
        for output in &outputs[earlier..] {
            match output {
                Output::Reply(_, reply) => self.transcribe(reply),
                Output::Send(_, request) => self.transcribe(request),
                _ => {}
            }
        }
        if let Some(current) = self.tally.lives().last_mut() {
            *current = *self.liar.lies();
        }
    }

    fn next_wake(&self) -> Micros {
        self.liar.next_wake()
    }

    fn status(&self) -> Status {
        self.liar.status()
    }

    fn map(&self) -> &Map {
        self.liar.map()
    }
}
