//! Measures the transport alone: an echo server, and callers that keep a fixed rate.
//!
//! `cargo run --release -p quorate-net --example echo -- CALLERS PER_SECOND IDLE_SESSIONS`
//!
//! With a rate of 0, each caller has one request in flight at a time.

use std::error::Error;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::wire::{Reply, Request};
use rustix::time::{ClockId, clock_gettime};

const RUN: Duration = Duration::from_secs(3);

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// An endpoint with `sessions` open sessions to the server.
fn connect(address: SocketAddr, sessions: u32) -> Endpoint {
    let (name, provider) = Default::default();
    let node = Node { name, provider, address: address.to_string(), key: key().public() };
    let mut endpoint = Endpoint::new(&key()).unwrap();
    for id in (0..sessions).map(NodeId) {
        endpoint.connect(id, &node);
        let mut open = false;
        while !open {
            endpoint.poll(None, |event| open = matches!(event, Event::Connected(_))).unwrap();
        }
        endpoint.send(id, &Request::Hello { credential: None, epoch: 1 });
        endpoint.flush();
    }
    endpoint
}

/// Returns each request's latency in microseconds. A request's id is when it was sent.
fn call(mut endpoint: Endpoint, per_second: f64) -> Vec<u64> {
    let (start, mut sent, mut latencies) = (Instant::now(), 0, Vec::new());
    let micros = || start.elapsed().as_micros() as u64;
    let mut due = 0.0;
    while start.elapsed() < RUN {
        let sequential = per_second == 0.0;
        if if sequential { sent == latencies.len() } else { due <= start.elapsed().as_secs_f64() } {
            endpoint.send(NodeId(0), &Request::Status { request: micros() });
            endpoint.flush();
            sent += 1;
            due -= (1.0 - rand::random::<f64>()).ln() / per_second;
        }
        let wait = Duration::from_secs_f64(due.min(RUN.as_secs_f64()));
        let receive = |event| {
            if let Event::Reply(_, Reply::Done { request }) = event {
                latencies.push(micros() - request);
            }
        };
        endpoint.poll(Some(wait.saturating_sub(start.elapsed())), receive).unwrap();
    }
    latencies
}

fn resident_kib() -> Result<u64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).ok_or("no VmRSS")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<u32> = std::env::args().skip(1).map(|a| a.parse()).collect::<Result<_, _>>()?;
    let [callers, per_second, idle] = args[..] else {
        return Err("expected CALLERS PER_SECOND IDLE_SESSIONS".into());
    };
    let mut server = Endpoint::new(&key())?;
    let address = server.listen("127.0.0.1:0".parse()?)?;
    let load = thread::spawn(move || {
        let before = resident_kib().unwrap();
        let _idle = connect(address, idle);
        let grown = resident_kib().unwrap() - before;
        let share = f64::from(per_second) / f64::from(callers);
        let spawn = |_| thread::spawn(move || call(connect(address, 1), share));
        let threads: Vec<_> = (0..callers).map(spawn).collect();
        (threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect::<Vec<_>>(), grown)
    });

    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let mut asked = Vec::new();
    let (mut first, mut last, mut served) = (None, cpu(), 0u64);
    while !load.is_finished() {
        server.poll(Some(Duration::from_millis(100)), |event| {
            if let Event::Request(session, Request::Status { request }) = event {
                asked.push((session, request));
            }
        })?;
        for (session, request) in asked.drain(..) {
            server.reply(session, &Reply::Done { request });
            if served % 256 == 0 {
                last = cpu();
                first.get_or_insert(last);
            }
            served += 1;
        }
        server.flush();
    }

    let (mut latencies, grown) = load.join().unwrap();
    latencies.sort_unstable();
    let percentile = |p: usize| latencies[latencies.len() * p / 100];
    println!(
        "{} requests/s, {:.1} us of server CPU each, p50 {} us, p99 {} us, {grown} KiB for both \
         ends of {idle} idle sessions",
        served / RUN.as_secs(),
        (last - first.ok_or("nothing was served")?).as_secs_f64() * 1e6 / served as f64,
        percentile(50),
        percentile(99),
    );
    Ok(())
}
