//! Lists one group's ids for a scan, a few slots at a time, so that the first come at once. It has a thread and
//! sessions of its own, so that long lists don't delay the client's other operations.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use futures_channel::mpsc::{self, Receiver, Sender};
use futures_util::future::poll_fn;
use quorate_engine::client::Operation;
use quorate_engine::composite::{Listed, Runtime};
use quorate_engine::listing::{Census, Ending, Listing, Pass, Witnesses};
use quorate_net::{Endpoint, Event};
use quorate_protocol::map::{Map, SLOTS, SlotSet};
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};

use crate::Client;
use crate::client::Direct;
use crate::driver::client_event;
use crate::error::Reason;
use crate::known::{Known, Tally};
use crate::roll::Roll;

const TICK: Duration = Duration::from_millis(2);
/// About how many ids it lists at a time, unless one slot has more.
const RANGE: usize = 1 << 16;

pub(crate) struct Lister {
    pub(crate) client: Client,
    pub(crate) map: Map,
    pub(crate) pass: Pass,
    pub(crate) max_ids: usize,
    pub(crate) temp_dir: PathBuf,
    pub(crate) known: Option<Known>,
}

/// A listing, and its sessions with one group.
struct Sessions {
    listing: Listing,
    endpoint: Endpoint,
    /// It stands still while the scan is behind.
    now: Micros,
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
        let mut covered = SlotSet::from_fn(|_| false);
        // Ids must keep rising, so under a newer map it goes on with the group of the next slot.
        while let Some(newer) = self.list_group(&mut covered, scan)? {
            self.map = newer;
        }
        Ok(())
    }

    /// Lists the wanted slots of one group, and adds them to `covered`. It stops at a newer map.
    fn list_group(
        &mut self,
        covered: &mut SlotSet,
        scan: &mut Sender<Listed>,
    ) -> Result<Option<Map>, Reason> {
        let listing = Listing::new(0, self.map.clone(), self.pass.clone());
        // Past 64, members share their bits.
        let known =
            self.known.clone().filter(|_| listing.members().count() <= Witnesses::BITS as usize);
        let listing = if known.is_some() { listing.with_fingerprints() } else { listing };
        let mut endpoint = Endpoint::new(&self.client.access().key)?;
        listing.members().for_each(|node| endpoint.connect(node, &self.map.nodes[&node]));
        // A call to the group has the client learn a newer map, from other groups if this one is gone.
        let call = Direct(&self.client).start(first_id(self.pass.first), Operation::Peek.into());
        let (all, mut call) = (listing.slots().clone(), Some(call));
        let (mut sessions, mut left, mut ids) =
            (Sessions { listing, endpoint, now: 0 }, all.clone(), 0);
        while let Some(first) = left.first() {
            self.pass.first = first.into();
            let count = (all.count() - left.count()) * RANGE / (ids + 1);
            sessions.listing.turn_to(sessions.now, left.lowest(count.max(1)));
            let mut roll = Roll::new(self.max_ids, self.temp_dir.clone());
            let mut tally =
                known.as_ref().map(|it| Tally::new(it, sessions.listing.slots())).transpose()?;
            let census = match self.gather(&mut sessions, (&mut roll, &mut tally), scan)? {
                Ending::Listed(census) => census,
                Ending::Moved(map) => return Ok(Some(map)),
                Ending::Failed(cause) => return Err(Reason::Protocol(cause)),
            };
            // It takes room that the scan's own gets need.
            _ = call.take().map(|call| call.wait());
            (left, *covered) = (left.without(&census.slots), covered.union(&census.slots));
            ids += tally.as_ref().map_or(0, Tally::len).max(sessions.listing.attested() as usize);
            roll.add(tally.into_iter().flat_map(|it| it.finish(&census)))?;
            send(scan, Listed::Slots(Box::new(covered.clone())))?;
            hand_over(roll, &census, scan)?;
        }
        Ok(None)
    }

    fn gather(
        &self,
        Sessions { listing, endpoint, now }: &mut Sessions,
        (roll, tally): (&mut Roll<Witnesses>, &mut Option<Tally>),
        scan: &Sender<Listed>,
    ) -> Result<Ending, Reason> {
        let (mut requests, mut pages) = (Vec::new(), Vec::new());
        while !scan.is_closed() {
            let newest = self.client.map();
            if newest.epoch() > self.map.epoch() {
                return Ok(Ending::Moved(newest));
            }
            let (began, ending) = (Now::read().steady, listing.poll(*now, &mut requests));
            requests.drain(..).for_each(|(node, request)| endpoint.send(node, &request));
            endpoint.flush();
            if let Some(ending) = ending {
                return Ok(ending);
            }
            endpoint.poll(Some(TICK), |event| match event {
                Event::Receiving(node) => listing.receiving(*now, node),
                event => {
                    pages.extend(client_event(event).and_then(|it| listing.handle_page(*now, it)))
                }
            })?;
            *now += Now::read().steady - began;
            for mut page in pages.drain(..) {
                tally.iter_mut().for_each(|tally| tally.take_from(&mut page));
                roll.add(page.ids.into_iter().map(|id| (id, page.member)))?;
            }
        }
        Err(Reason::Stopped)
    }
}

fn hand_over(
    roll: Roll<Witnesses>,
    census: &Census,
    scan: &mut Sender<Listed>,
) -> Result<(), Reason> {
    let mut ids = Vec::new();
    for mention in roll.finish()? {
        let (id, witnesses) = mention?;
        if census.includes(witnesses) {
            ids.push(id);
        }
        if ids.len() == 2 * RANGE {
            send(scan, Listed::Ids(std::mem::take(&mut ids)))?;
        }
    }
    send(scan, Listed::Ids(ids))
}
