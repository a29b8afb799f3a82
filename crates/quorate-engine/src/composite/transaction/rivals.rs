//! Word of the rivals with which a client shares a contended key.

use futures_channel::mpsc;

use crate::composite::executor::Spawner;
use crate::error::Error;
use quorate_protocol::record::Id;

/// How many reports may wait for the listener. Later ones are dropped.
const BACKLOG: usize = 1024;

/// Who is told of the keys on which the client has met a rival.
#[derive(Default)]
pub(in crate::composite) struct Rivals(Option<mpsc::Sender<Id>>);

impl Rivals {
    pub(in crate::composite) fn report(&mut self, key: Id) {
        self.0.iter_mut().for_each(|listener| _ = listener.try_send(key));
    }
}

impl Spawner {
    /// Gives a key whenever a write of it has to wait for another client's. Any earlier such stream ends.
    pub fn rivals(&self) -> mpsc::Receiver<Id> {
        let (listener, keys) = mpsc::channel(BACKLOG);
        drop(self.run((0, Error::NotApplied), async move |handle| {
            handle.with(|it| it.rivals = Rivals(Some(listener)));
            Ok(())
        }));
        keys
    }
}
