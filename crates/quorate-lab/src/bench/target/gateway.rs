//! Quorate, through gateways that speak the Redis protocol.

use std::collections::VecDeque;
use std::io::ErrorKind::WouldBlock;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_channel::oneshot;
use futures_util::FutureExt;
use redis_protocol::resp2::decode::decode_range;
use redis_protocol::resp2::encode::encode_borrowed;
use redis_protocol::resp2::types::{BorrowedFrame, RangeFrame};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use super::{Call, Failure, Request, Target, Words};
use crate::bench::data::{self, Data};
use crate::bench::ledger::Transfer;
use crate::bench::payment;
use crate::history::{Action, Value};

const REDIAL: Duration = Duration::from_millis(100);
const MAX_REPLY: usize = 1 << 30;
const BATCH: usize = 1024;

pub struct Gateways {
    /// The generator's slots bound these queues.
    connections: Vec<mpsc::UnboundedSender<Job>>,
    /// The connections for reads, puts and updates. Replies come in order, so a quick kind that
    /// shared a connection with a slow one would wait for it.
    lanes: [Range<usize>; 3],
}

#[derive(Clone, Copy)]
enum Lane {
    Reads,
    Puts,
    Updates,
}

enum Job {
    /// The reply to `MULTI`, to a command that it has queued, or to the loading of a script.
    Queued,
    One(u64, Request, oneshot::Sender<Result<Action, Failure>>),
    Many(Vec<u64>, oneshot::Sender<Result<Vec<Option<Value>>, Failure>>),
    /// A command, and its one key.
    Inspect(&'static [u8], Vec<u8>, oneshot::Sender<Result<Option<Vec<u8>>, Failure>>),
    Command(Words, oneshot::Sender<Result<Words, Failure>>),
}

impl Gateways {
    pub async fn connect(
        gateways: &[SocketAddr],
        pipelines: Option<u32>,
        slots: usize,
        data: Data,
        script: Option<&'static str>,
    ) -> anyhow::Result<Self> {
        let count = pipelines.map_or(slots, |each| each as usize * gateways.len());
        let mut connections = Vec::new();
        for &address in gateways.iter().cycle().take(count) {
            let stream = dial(address).await?;
            let (sender, jobs) = mpsc::unbounded_channel();
            tokio::spawn(keep_connected(address, stream, jobs, data, script));
            connections.push(sender);
        }
        let lanes = match pipelines.map_or(0, |each| each as usize / 4 * gateways.len()) {
            0 => [0..count, 0..count, 0..count],
            quarter => [0..quarter, quarter..count - quarter, count - quarter..count],
        };
        Ok(Self { connections, lanes })
    }

    fn send<T: 'static>(
        &self,
        slot: usize,
        lane: Lane,
        job: impl FnOnce(oneshot::Sender<Result<T, Failure>>) -> Job,
    ) -> Call<T> {
        let pool = &self.connections[self.lanes[lane as usize].clone()];
        let (sender, answer) = oneshot::channel();
        let _ = pool[slot % pool.len()].send(job(sender));
        Box::pin(answer.map(|answer| answer.unwrap_or_else(|gone| Err(Failure::unknown(gone)))))
    }
}

impl Target for Gateways {
    fn call(&self, slot: usize, key: u64, request: Request) -> Call<Action> {
        let lane = match request {
            Request::Get => Lane::Reads,
            Request::Put(_) | Request::Delete => Lane::Puts,
            Request::Swap { .. }
            | Request::Increment
            | Request::Transfer { .. }
            | Request::Payment { .. } => Lane::Updates,
        };
        self.send(slot, lane, |reply| Job::One(key, request, reply))
    }

    fn multi_get(&self, slot: usize, keys: Vec<u64>) -> Call<Vec<Option<Value>>> {
        self.send(slot, Lane::Reads, |reply| Job::Many(keys, reply))
    }

    fn inspect(&self, slot: usize, name: Vec<u8>, settles: bool) -> Call<Option<Vec<u8>>> {
        let verb: &[u8] = if settles { b"SETTLE" } else { b"GET" };
        self.send(slot, Lane::Reads, |reply| Job::Inspect(verb, name, reply))
    }

    fn command(&self, slot: usize, words: Words) -> Call<Words> {
        self.send(slot, Lane::Updates, |reply| Job::Command(words, reply))
    }
}

async fn dial(address: SocketAddr) -> anyhow::Result<TcpStream> {
    let stream = TcpStream::connect(address).await;
    let stream = stream.with_context(|| format!("can't reach the gateway at {address}"))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Serves jobs until there are no more. Like a pool with no retries, it never sends a job twice, and dials again when
/// it next has one.
async fn keep_connected(
    address: SocketAddr,
    mut stream: TcpStream,
    mut jobs: mpsc::UnboundedReceiver<Job>,
    data: Data,
    script: Option<&str>,
) {
    let (mut batch, mut sent) = (Vec::new(), VecDeque::new());
    while let Err(error) = exchange(stream, (&mut jobs, &mut batch), &mut sent, data, script).await
    {
        let failure = Failure::unknown(format!("lost the gateway at {address}: {error}"));
        sent.drain(..).for_each(|job| job.fail(failure.clone()));
        stream = loop {
            if batch.is_empty() && jobs.recv_many(&mut batch, BATCH).await == 0 {
                return;
            }
            match dial(address).await {
                Ok(stream) => break stream,
                Err(error) => {
                    tokio::time::sleep(REDIAL).await;
                    batch.drain(..).for_each(|job| job.fail(Failure::not_applied(&error)));
                }
            }
        };
    }
}

/// The jobs in `batch` have not been sent.
async fn exchange(
    mut stream: TcpStream,
    (jobs, batch): (&mut mpsc::UnboundedReceiver<Job>, &mut Vec<Job>),
    sent: &mut VecDeque<Job>,
    data: Data,
    script: Option<&str>,
) -> anyhow::Result<()> {
    let (mut reader, writer) = stream.split();
    let (mut input, mut output) = (Vec::new(), Vec::new());
    if let Some(script) = script {
        command(&mut output, &[b"SCRIPT", b"LOAD", script.as_bytes()]);
        sent.push_back(Job::Queued);
    }
    loop {
        for job in batch.drain(..) {
            let commands = job.encode(data, &mut output);
            sent.extend((1..commands).map(|_| Job::Queued));
            sent.push_back(job);
        }
        if !output.is_empty() {
            match writer.try_write(&output) {
                Ok(count) => drop(output.drain(..count)),
                Err(error) if error.kind() == WouldBlock => {}
                Err(error) => bail!(error),
            }
        }
        input.reserve(4096.max(512 * sent.len()));
        tokio::select! {
            count = jobs.recv_many(batch, BATCH) => {
                if count == 0 {
                    return Ok(());
                }
                // This makes a system call only if the runtime has seen an event.
                ensure!(!sent.is_empty() || reader.try_read(&mut [0]).is_err(), "it closed the connection");
            }
            ready = writer.writable(), if !output.is_empty() => ready?,
            count = reader.read_buf(&mut input) => {
                ensure!(count? > 0, "it closed the connection");
                ensure!(input.len() <= MAX_REPLY, "a reply is over {MAX_REPLY} bytes");
                let mut used = 0;
                while let Some((frame, length)) = decode_range(&input[used..])? {
                    let job = sent.pop_front().context("it replied to nothing")?;
                    job.finish(data, Reply { bytes: &input[used..], frame: &frame });
                    used += length;
                }
                input.drain(..used);
            }
        }
    }
}

impl Job {
    /// Returns how many commands it wrote.
    fn encode(&self, data: Data, out: &mut Vec<u8>) -> usize {
        match *self {
            Self::Queued => {}
            Self::One(key, request, _) => {
                let (name, value) = (&data::name(key)[..], |id| data.value(key, id));
                match request {
                    Request::Get => command(out, &[b"GET", name]),
                    Request::Put(id) => command(out, &[b"SET", name, &value(id)]),
                    Request::Delete => command(out, &[b"DEL", name]),
                    Request::Increment => command(out, &[b"INCR", name]),
                    Request::Transfer { to, id } => {
                        let [done, sent, received] = data::transfer_names(id);
                        command(out, &[b"MULTI"]);
                        command(out, &[b"DECRBY", name, b"1"]);
                        command(out, &[b"INCRBY", &data::name(to), b"1"]);
                        command(out, &[b"SET", &done, b"1"]);
                        command(out, &[b"SET", &sent, &value(id)]);
                        command(out, &[b"SET", &received, &value(id)]);
                        command(out, &[b"EXEC"]);
                        return 7;
                    }
                    Request::Payment { from, id } => {
                        let commands = payment::commands(data, Transfer { from, to: key, id });
                        commands.iter().for_each(|words| send_words(out, words));
                        return commands.len();
                    }
                    Request::Swap { expected: None, new } => {
                        command(out, &[b"SET", name, &value(new), b"NX", b"GET"]);
                    }
                    Request::Swap { expected: Some(old), new } => {
                        command(out, &[b"SET", name, &value(new), b"IFEQ", &value(old), b"GET"]);
                    }
                }
            }
            Self::Inspect(verb, ref name, _) => command(out, &[verb, name]),
            Self::Command(ref words, _) => send_words(out, words),
            Self::Many(ref keys, _) => {
                let names: Vec<_> = keys.iter().map(|&key| data::name(key)).collect();
                let mut words = vec![&b"MGET"[..]];
                words.extend(names.iter().map(|name| &name[..]));
                command(out, &words);
            }
        }
        1
    }

    fn finish(self, data: Data, reply: Reply) {
        match self {
            Self::Queued => {}
            Self::One(key, request, to) => drop(to.send(reply.action(data, key, request))),
            Self::Inspect(.., to) => drop(to.send(reply.string().map(|it| it.map(Vec::from)))),
            Self::Command(_, to) => drop(to.send(reply.words())),
            Self::Many(keys, to) => drop(to.send(reply.values(data, &keys))),
        }
    }

    fn fail(self, failure: Failure) {
        match self {
            Self::Queued => {}
            Self::One(_, _, to) => drop(to.send(Err(failure))),
            Self::Inspect(.., to) => drop(to.send(Err(failure))),
            Self::Command(_, to) => drop(to.send(Err(failure))),
            Self::Many(_, to) => drop(to.send(Err(failure))),
        }
    }
}

fn send_words(out: &mut Vec<u8>, words: &[Vec<u8>]) {
    command(out, &Vec::from_iter(words.iter().map(Vec::as_slice)));
}

fn command(out: &mut Vec<u8>, words: &[&[u8]]) {
    let frames: Vec<_> = words.iter().map(|word| BorrowedFrame::BulkString(word)).collect();
    let (frame, start) = (BorrowedFrame::Array(&frames), out.len());
    out.resize(start + frame.encode_len(false), 0);
    encode_borrowed(&mut out[start..], &frame, false).expect("there is room");
}

#[derive(Clone, Copy)]
struct Reply<'a> {
    bytes: &'a [u8],
    frame: &'a RangeFrame,
}

impl<'a> Reply<'a> {
    fn action(self, data: Data, key: u64, request: Request) -> Result<Action, Failure> {
        match (request, self.frame) {
            (Request::Get, _) => Ok(Action::Get { found: self.value(data, key)? }),
            (Request::Put(_), RangeFrame::SimpleString(_))
            | (Request::Transfer { .. }, RangeFrame::Array(_))
            | (Request::Delete, RangeFrame::Integer(_)) => Ok(request.unanswered()),
            (Request::Payment { .. }, RangeFrame::Array(frames)) if frames.len() == 3 => {
                Reply { frame: &frames[2], ..self }.action(data, key, request)
            }
            // Every payer has the funds, so any other answer is wrong.
            (Request::Payment { .. }, _) => Ok(Action::Get {
                found: (self.string()? != Some(b"paid")).then_some(data::GARBAGE),
            }),
            (Request::Increment, &RangeFrame::Integer(count)) => {
                Ok(Action::Increment { result: Some(count as u64) })
            }
            (Request::Swap { expected, new }, _) => Ok(match self.value(data, key)? {
                found if found == expected => Action::Update { read: found, wrote: Some(new) },
                found => Action::Get { found },
            }),
            _ => Err(self.failure()),
        }
    }

    fn values(self, data: Data, keys: &[u64]) -> Result<Vec<Option<Value>>, Failure> {
        match self.frame {
            RangeFrame::Array(frames) if frames.len() == keys.len() => {
                let value = |(frame, &key)| Reply { frame, ..self }.value(data, key);
                frames.iter().zip(keys).map(value).collect()
            }
            _ => Err(self.failure()),
        }
    }

    fn words(self) -> Result<Words, Failure> {
        let RangeFrame::Array(frames) = self.frame else { return Err(self.failure()) };
        let word = |frame| Ok(Reply { frame, ..self }.string()?.unwrap_or_default().into());
        frames.iter().map(word).collect()
    }

    fn value(self, data: Data, key: u64) -> Result<Option<Value>, Failure> {
        Ok(self.string()?.map(|bytes| data.identify(key, bytes)))
    }

    fn string(self) -> Result<Option<&'a [u8]>, Failure> {
        match *self.frame {
            RangeFrame::BulkString((from, to)) => Ok(Some(&self.bytes[from..to])),
            RangeFrame::Null => Ok(None),
            _ => Err(self.failure()),
        }
    }

    fn failure(self) -> Failure {
        let RangeFrame::Error((from, to)) = *self.frame else {
            return Failure::unknown("the reply is of the wrong type");
        };
        let text = String::from_utf8_lossy(&self.bytes[from..to]);
        if text.starts_with("NOTAPPLIED") {
            Failure::not_applied(text)
        } else {
            Failure::unknown(text)
        }
    }
}
