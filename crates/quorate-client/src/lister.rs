//! Lists one group's ids for a scan, on a thread and sessions of its own, so that long lists and
//! temporary files don't delay the client's other operations.

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};
use std::time::Duration;

use futures_channel::mpsc::{self, Receiver, Sender};
use futures_util::future::poll_fn;
use quorate_engine::client::Operation;
use quorate_engine::composite::{Listed, Runtime};
use quorate_engine::listing::{Census, Ending, Listing, Pass, Witnesses};
use quorate_net::{Endpoint, Event};
use quorate_protocol::map::{Map, SLOTS};
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;

use crate::Client;
use crate::client::Direct;
use crate::driver::client_event;
use crate::error::Reason;
use crate::roll::Roll;

const TICK: Duration = Duration::from_millis(2);
/// How many ids go to the scan at a time.
const CHUNK: usize = 4096;
const PAGES_WAITING: usize = 8;

type Page = (Witnesses, Vec<Id>);

pub(crate) struct Lister {
    pub(crate) client: Client,
    pub(crate) map: Map,
    pub(crate) pass: Pass,
    pub(crate) max_ids: usize,
    pub(crate) temp_dir: PathBuf,
}

/// Waits for room. Fails if the scan has been dropped.
fn send(scan: &mut Sender<Listed>, listed: Listed) -> Result<(), Reason> {
    let ready = pollster::block_on(poll_fn(|context| scan.poll_ready(context)));
    ready.and_then(|()| scan.start_send(listed)).map_err(|_| Reason::Stopped)
}

/// The lowest id of a slot.
pub(crate) fn first_id(slot: usize) -> Id {
    Id(((slot as u128) << (u128::BITS - SLOTS.ilog2())).to_be_bytes())
}

impl Lister {
    /// Dropping the receiver ends the thread.
    pub(crate) fn spawn(self) -> io::Result<Receiver<Listed>> {
        let (mut scan, receiver) = mpsc::channel(2);
        std::thread::Builder::new().name("quorate-list".into()).spawn(move || {
            let last = self.run(&mut scan).map_or_else(Listed::Failed, |()| Listed::End);
            _ = send(&mut scan, last);
        })?;
        Ok(receiver)
    }

    fn run(mut self, scan: &mut Sender<Listed>) -> Result<(), Reason> {
        // Only a newer map makes it go round again.
        loop {
            let (ending, roll) = self.gather(scan)?;
            match ending {
                Ending::Listed(census) => return self.hand_over(roll, &census, scan),
                Ending::Moved(map) => self.map = map,
                Ending::Failed(cause) => return Err(Reason::Protocol(cause)),
            }
        }
    }

    /// Another thread keeps the roll: replicas drop a session that is left unread for the seconds
    /// that a merge of its files can take.
    fn gather(&self, scan: &Sender<Listed>) -> Result<(Ending, Roll<Witnesses>), Reason> {
        let (clerk, inbox) = sync_channel::<Page>(PAGES_WAITING);
        let mut roll = Roll::new(self.max_ids, self.temp_dir.clone());
        let keeper = std::thread::Builder::new().name("quorate-roll".into()).spawn(move || {
            let mentions = |(witness, ids): Page| ids.into_iter().map(move |id| (id, witness));
            roll.add(inbox.into_iter().flat_map(mentions)).map(|()| roll)
        })?;
        let ending = self.listen(clerk, scan);
        let roll = keeper.join().map_err(|_| Reason::Stopped)??;
        Ok((ending?, roll))
    }

    fn listen(&self, clerk: SyncSender<Page>, scan: &Sender<Listed>) -> Result<Ending, Reason> {
        let mut listing = Listing::new(0, self.map.clone(), self.pass.clone());
        let mut endpoint = Endpoint::new(&self.client.access().key)?;
        listing.members().for_each(|node| endpoint.connect(node, &self.map.nodes[&node]));
        let (mut requests, mut pages, mut now) = (Vec::new(), Vec::new(), 0);
        // A call to the group has the client learn a newer map, from other groups if this one is gone.
        let call = Direct(&self.client).start(first_id(self.pass.first), Operation::Peek.into());
        while !scan.is_closed() {
            let newest = self.client.map();
            if newest.epoch() > self.map.epoch() {
                return Ok(Ending::Moved(newest));
            }
            let began = Now::read().steady;
            while let Some(page) = pages.pop() {
                match clerk.try_send(page) {
                    Ok(()) => {}
                    Err(TrySendError::Full(page)) => {
                        pages.push(page);
                        break;
                    }
                    Err(TrySendError::Disconnected(_)) => return Err(Reason::Stopped),
                }
            }
            // While the roll is behind, nothing is asked, and the listing's clock stands still.
            let is_behind = !pages.is_empty();
            if !is_behind && let Some(ending) = listing.poll(now, &mut requests) {
                if matches!(ending, Ending::Listed(_)) {
                    // It takes room that the scan's own gets need.
                    _ = call.wait();
                }
                return Ok(ending);
            }
            requests.drain(..).for_each(|(node, request)| endpoint.send(node, &request));
            endpoint.flush();
            endpoint.poll(Some(TICK), |event| match event {
                Event::Receiving(node) => listing.receiving(now, node),
                event => pages.extend(client_event(event).and_then(|it| listing.handle(now, it))),
            })?;
            now += if is_behind { 0 } else { Now::read().steady - began };
        }
        Err(Reason::Stopped)
    }

    fn hand_over(
        &self,
        roll: Roll<Witnesses>,
        census: &Census,
        scan: &mut Sender<Listed>,
    ) -> Result<(), Reason> {
        send(scan, Listed::Slots(Box::new(census.slots.clone())))?;
        let mut ids = Vec::new();
        for mention in roll.finish()? {
            let (id, witnesses) = mention?;
            if census.includes(witnesses) {
                ids.push(id);
            }
            if ids.len() == CHUNK {
                send(scan, Listed::Ids(std::mem::take(&mut ids)))?;
            }
        }
        send(scan, Listed::Ids(ids))
    }
}
