//! Writes many entries, with a bounded number in flight.

use std::collections::{HashSet, VecDeque};

use anyhow::{Context, Result};
use quorate_client::{Certificate, Client, Entry, Pending};

const WINDOW: usize = 4096;
const WINDOW_BYTES: usize = 16 << 20;

pub(super) struct Loader<'a> {
    client: &'a Client,
    running: VecDeque<Put>,
    names: HashSet<Vec<u8>>,
    bytes: usize,
}

struct Put {
    name: Vec<u8>,
    bytes: usize,
    pending: Pending<Certificate>,
}

impl<'a> Loader<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        Self { client, running: VecDeque::new(), names: HashSet::new(), bytes: 0 }
    }

    /// Starts a put. Puts of one key take effect in order.
    pub(super) fn put(&mut self, Entry { name, value }: Entry) -> Result<()> {
        while self.running.len() >= WINDOW
            || self.bytes >= WINDOW_BYTES
            || self.names.contains(&name)
        {
            self.finish_oldest()?;
        }
        let (bytes, pending) = (name.len() + value.len(), self.client.put(&name, value));
        self.bytes += bytes;
        self.names.insert(name.clone());
        self.running.push_back(Put { name, bytes, pending });
        Ok(())
    }

    /// Returns once every put is saved.
    pub(super) fn drain(&mut self) -> Result<()> {
        (0..self.running.len()).try_for_each(|_| self.finish_oldest())
    }

    fn finish_oldest(&mut self) -> Result<()> {
        if let Some(Put { name, bytes, pending }) = self.running.pop_front() {
            self.bytes -= bytes;
            self.names.remove(&name);
            pending.wait().context("a write failed; run the command again to go on")?;
        }
        Ok(())
    }
}
