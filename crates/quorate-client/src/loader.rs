//! Writes many entries, with a bounded number in flight.

use std::collections::{HashSet, VecDeque};

use quorate_protocol::certificate::Certificate;
use quorate_protocol::composite::Window;
use quorate_protocol::time::{MILLISECOND, Micros, Now};

use crate::lanes::Lanes;
use crate::{Client, Content, Entry, Error, Pending};

/// Longer than a scan's, since puts must queue in order to share fsyncs.
const DELAY: Micros = 10 * MILLISECOND;

/// Puts many keys, about as fast as the cluster takes them. Its methods block this thread.
///
/// ```
/// # #[allow(dead_code)]
/// # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
/// # let cluster = fixture::TestCluster::start(1);
/// # let client = cluster.client();
/// use quorate_client::{Entry, Loader};
///
/// let mut loader = Loader::new(&client);
/// for value in ["first", "last"] {
///     loader.put(Entry { name: "a".into(), value: value.into(), deadline: None })?;
/// }
/// loader.drain()?;
/// assert_eq!(client.get("a").wait()?, Some("last".into()));
/// # anyhow::Ok(())
/// ```
#[must_use = "only `drain` says whether the last puts were saved"]
pub struct Loader {
    client: Client,
    lanes: Lanes,
    window: Window,
    running: VecDeque<Put>,
    names: HashSet<Vec<u8>>,
    bytes: usize,
}

struct Put {
    name: Vec<u8>,
    bytes: usize,
    began: Micros,
    pending: Pending<Certificate>,
}

impl Loader {
    /// A loader for the client's namespace. A long load opens up to four more clients like it.
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            lanes: Lanes::to_all_groups(client),
            window: Window::of_puts(Now::read().steady, DELAY),
            running: VecDeque::new(),
            names: HashSet::new(),
            bytes: 0,
        }
    }

    /// Starts a put, once there is room. Puts of one key take effect in order.
    ///
    /// An error is that of an earlier put, and this one has then not been started.
    pub fn put(&mut self, Entry { name, value, deadline }: Entry) -> Result<(), Error> {
        while self.running.len() >= self.window.size()
            || self.bytes >= self.window.bytes()
            || self.client.room().is_full(self.running.len(), self.bytes)
            || self.names.contains(&name)
        {
            self.finish_oldest()?;
        }
        let (bytes, began) = (name.len() + value.len(), Now::read().steady);
        let content = Content { deadline, ..Content::string(value) };
        let pending = self.lanes.next(|| self.client.id(&name)).put_content(&name, content);
        self.bytes += bytes;
        self.names.insert(name.clone());
        self.running.push_back(Put { name, bytes, began, pending });
        Ok(())
    }

    /// Returns once every put is saved, or one has failed.
    pub fn drain(&mut self) -> Result<(), Error> {
        (0..self.running.len()).try_for_each(|_| self.finish_oldest())
    }

    fn finish_oldest(&mut self) -> Result<(), Error> {
        if let Some(Put { name, bytes, began, pending }) = self.running.pop_front() {
            self.bytes -= bytes;
            self.names.remove(&name);
            pending.wait()?;
            self.window.ended(began, Now::read().steady, bytes);
        }
        Ok(())
    }
}
