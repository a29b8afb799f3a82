//! A TCP relay in front of a replica, which stands in for a distant or broken network.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::bench::clock::{self, Ticker};

const CHUNK_BYTES: usize = 64 << 10;
/// In each direction of a connection. Beyond this the sender waits.
const CHUNKS_IN_FLIGHT: usize = 1024;

/// The share of a relay's connections, from 0 to 1, whose bytes are held back in each direction.
/// As under TCP, they arrive once the cut heals, unless the connection has ended by then.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cut {
    /// On the way to the replica.
    pub inbound: f64,
    /// On the way back.
    pub outbound: f64,
    /// Each connection's inbound bytes are also late by a time of its own, up to this.
    pub lag: Duration,
    /// A longer burst of inbound bytes is held back too, with all that follows it.
    pub longest: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct State {
    cut: Cut,
    resets: u64,
}

/// A running relay. Dropping it closes its port and its connections.
pub struct Relay(watch::Sender<State>);

impl Relay {
    /// Relays connections from `front` to `back`, adding `round_trip`.
    pub fn start(
        runtime: &Handle,
        front: std::net::TcpListener,
        back: SocketAddr,
        round_trip: Duration,
    ) -> io::Result<Self> {
        let _context = runtime.enter();
        front.set_nonblocking(true)?;
        let front = TcpListener::from_std(front)?;
        let (sender, state) = watch::channel(State::default());
        runtime.spawn(async move {
            let accept = async {
                loop {
                    match front.accept().await {
                        Ok((near, _)) => {
                            drop(tokio::spawn(join(near, back, round_trip, state.clone())))
                        }
                        // Out of file descriptors, most likely.
                        Err(_) => sleep(Duration::from_millis(10)).await,
                    }
                }
            };
            let mut state = state.clone();
            tokio::select! { () = accept => {}, _ = state.wait_for(|_| false) => {} }
        });
        Ok(Self(sender))
    }

    /// Replaces the cut. The default heals it.
    pub fn cut(&self, cut: Cut) {
        self.0.send_modify(|state| state.cut = cut);
    }

    /// Ends every open connection, and loses what it held.
    pub fn reset(&self) {
        self.0.send_modify(|state| state.resets += 1);
    }
}

async fn join(
    near: TcpStream,
    back: SocketAddr,
    round_trip: Duration,
    mut state: watch::Receiver<State>,
) -> io::Result<()> {
    let resets = state.borrow().resets;
    let far = TcpStream::connect(back).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
    let (lot, delay) = (rand::random::<f64>(), round_trip / 2);
    let inbound = move |cut: Cut, length| {
        (lot >= cut.inbound && cut.longest.is_none_or(|longest| length <= longest))
            .then(|| delay + cut.lag.mul_f64(lot.powi(3)))
    };
    let outbound = move |cut: Cut, _| (lot >= cut.outbound).then_some(delay);
    let inbound = pump(from_near, to_far, state.clone(), inbound);
    let outbound = pump(from_far, to_near, state.clone(), outbound);
    tokio::select! {
        // A cut that heals just after a reset must not let through what it held.
        biased;
        _ = state.wait_for(|state| state.resets != resets) => Ok(()),
        ended = async { tokio::try_join!(inbound, outbound) } => ended.map(drop),
    }
}

/// `delay_under` gives the delay of so many bytes, or `None` while they are held.
async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut state: watch::Receiver<State>,
    delay_under: impl Fn(Cut, usize) -> Option<Duration>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel::<(u64, BytesMut)>(CHUNKS_IN_FLIGHT);
    let read = async move {
        let mut buffer = BytesMut::with_capacity(CHUNK_BYTES);
        while from.read_buf(&mut buffer).await? > 0 {
            sender.send((clock::now(), buffer.split())).await.map_err(io::Error::other)?;
            if buffer.capacity() < CHUNK_BYTES / 8 {
                buffer.reserve(CHUNK_BYTES);
            }
        }
        Ok(())
    };
    let write = async {
        // Tokio's timer would add a millisecond or more in each direction.
        let mut timer = None;
        while let Some((arrived, chunk)) = receiver.recv().await {
            let open = state.wait_for(|state| delay_under(state.cut, chunk.len()).is_some());
            let cut = open.await.map_err(io::Error::other)?.cut;
            let due = arrived + clock::nanos(delay_under(cut, chunk.len()).unwrap_or_default());
            if due > clock::now() {
                let timer = match &mut timer {
                    Some(timer) => timer,
                    None => timer.insert(Ticker::new(0, 0)?),
                };
                timer.set(due, 0)?;
                timer.tick().await?;
            }
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, timeout};

    use super::*;

    async fn relayed(round_trip: Duration) -> (Relay, TcpStream, TcpStream) {
        let front = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let back = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, behind) = (front.local_addr().unwrap(), back.local_addr().unwrap());
        let relay = Relay::start(&Handle::current(), front, behind, round_trip).unwrap();
        let near = TcpStream::connect(address).await.unwrap();
        (relay, near, back.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_cut_holds_one_direction_until_it_heals() {
        let (relay, mut near, mut far) = relayed(Duration::ZERO).await;
        relay.cut(Cut { outbound: 1.0, ..Cut::default() });
        near.write_u8(1).await.unwrap();
        far.write_u8(2).await.unwrap();
        assert_eq!(far.read_u8().await.unwrap(), 1);
        assert!(timeout(Duration::from_millis(100), near.read_u8()).await.is_err());
        relay.cut(Cut::default());
        assert_eq!(near.read_u8().await.unwrap(), 2);
        relay.reset();
        assert!(near.read_u8().await.is_err());
    }

    #[tokio::test]
    async fn a_round_trip_takes_at_least_its_time() {
        let round_trip = Duration::from_millis(40);
        let (_relay, mut near, mut far) = relayed(round_trip).await;
        let started = Instant::now();
        near.write_u8(1).await.unwrap();
        let echo = far.read_u8().await.unwrap();
        far.write_u8(echo).await.unwrap();
        assert_eq!(near.read_u8().await.unwrap(), 1);
        assert!(started.elapsed() >= round_trip);
    }
}
