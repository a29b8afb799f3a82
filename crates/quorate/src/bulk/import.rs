//! `quorate import`.

mod batch;
mod copy;
mod deadlines;
mod input;
mod reads;
mod redis;
mod reread;
mod resume;
mod server;
mod writer;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use quorate_client::rotation::Era;
use quorate_client::{Client, Version};

use self::batch::Batch;
use self::input::Input;
use self::reads::read_all;
use self::resume::{Changes, Resumed, State, resume};
use self::server::ClientCertificate;
use self::writer::{Policy, Step, Writer};
use super::Progress;
use super::checkpoint::{Checkpoint, Left};

/// Put each key and value of a JSON Lines file, or of a Redis database. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Import {
    /// The file to read, or - for standard input
    #[arg(required_unless_present = "from")]
    file: Option<PathBuf>,
    /// Copy this Redis database instead: redis://HOST:PORT/DATABASE, or rediss:// for TLS. The password
    /// is read from $REDISCLI_AUTH
    #[arg(long, value_name = "URL", conflicts_with_all = ["file", "checkpoint"])]
    from: Option<String>,
    #[command(flatten)]
    certificate: ClientCertificate,
    /// Where to keep progress [default: FILE.checkpoint]
    #[arg(long)]
    checkpoint: Option<PathBuf>,
    #[command(flatten)]
    policy: Policy,
}

/// An import that is under way.
struct Job<'a> {
    client: &'a Client,
    input: Input,
    writer: Writer<'a>,
    changes: Changes,
    /// A pipe has none, since it can't be read twice.
    checkpoint: Option<Checkpoint>,
    /// The era of the last restore or salvage, for the checkpoint.
    recovered: Option<Era>,
}

impl Import {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let Some(file) = &self.file else {
            let url = self.from.unwrap_or_default();
            return copy::copy(client, &url, &self.certificate, self.policy, json);
        };
        let writer = Writer::new(client, self.policy);
        let (input, changes) = (Input::open(file)?, Changes::default());
        let mut job = Job { client, input, writer, changes, checkpoint: None, recovered: None };
        let mut length = f64::INFINITY;
        if file != "-" && file.is_file() {
            Input::open(file)?.ensure_whole()?;
            job.keep_progress(
                file,
                self.checkpoint.unwrap_or(file.with_added_extension("checkpoint")),
            )?;
            length = file.metadata()?.len() as f64;
        } else {
            ensure!(self.checkpoint.is_none(), "only a file can resume; leave out --checkpoint");
        }
        let ended =
            job.put_all(length).and_then(|()| job.checkpoint.map_or(Ok(()), Checkpoint::remove));
        job.writer.report(ended, job.changes.len(), json)
    }
}

impl Job<'_> {
    /// Takes the checkpoint at `path`, and finishes the batch at which an earlier run stopped.
    fn keep_progress(&mut self, file: &Path, path: PathBuf) -> Result<()> {
        let checkpoint = Checkpoint::new(path.clone(), "import-checkpoint", self.client);
        let left = State::read(self.checkpoint.insert(checkpoint))?;
        self.recovered = self.client.last_recovery()?;
        let resumed = match left {
            Left::Nothing => return Ok(()),
            Left::Damaged => Err(anyhow!("its checkpoint is damaged, or from an earlier release")),
            Left::State(state) => {
                resume(self.client, file, state, self.recovered, &mut self.writer)
            }
        };
        let Resumed { input, begun: (batch, steps), changes } = resumed.map_err(|error| {
            if error.is::<quorate_client::Error>() {
                return error;
            }
            anyhow!(
                "can't resume the import of {file:?}: {error:#}. To start anew, delete {path:?}"
            )
        })?;
        (self.input, self.changes) = (input, changes);
        self.writer.check(&batch, &steps)?;
        self.writer.put(batch, steps)
    }

    /// Goes on to the end of the input, which has `length` bytes, or to its first mistake.
    fn put_all(&mut self, length: f64) -> Result<()> {
        let progress = Progress::new();
        let ended = loop {
            let saved = self.input.lines;
            let (batch, goes_on) = Batch::read(&mut self.input, u64::MAX);
            let held = read_all(self.client, &batch.entries)?;
            let steps =
                batch.entries.iter().zip(&held).enumerate().map(|(at, (entry, &held))| match self
                    .changes
                    .contains(self.client, entry.name())
                {
                    true => Ok(Step::Leave),
                    false => self.writer.step((&batch, at), held),
                });
            let steps = steps.collect::<Result<Vec<_>>>()?;
            self.writer.check(&batch, &steps)?;
            self.save(saved, held.iter().map(|held| held.version()).collect())?;
            self.writer.put(batch, steps)?;
            self.save(self.input.lines, Vec::new())?;
            progress.show(self.writer.imported as u64, self.input.bytes() as f64 / length);
            if !matches!(goes_on, Ok(true)) {
                break goes_on;
            }
        };
        ended.and_then(|_| self.input.finish())
    }

    fn save(&mut self, saved: u64, before: Vec<Option<Version>>) -> Result<()> {
        let Some(checkpoint) = &mut self.checkpoint else { return Ok(()) };
        let (begun, recovered) = (self.input.prefix(self.client), self.recovered);
        let state = State { saved, begun, before, recovered };
        checkpoint.save(&state).context("name a writable place with --checkpoint")
    }
}
