//! What a remedy does about the earlier writes of its key.
//!
//! Overwrites that wait for each other would take a round each. So one that waits makes an *offer*: it
//! need not run if a later overwrite is saved meanwhile, since it can count as having taken effect just
//! before that one. It is first among its connection's commands on the key, so none of those can tell.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

use super::{Place, Remedy, State, Ticket};
use crate::steps::StepId;

pub(crate) enum Way {
    Clear,
    Blocked,
    /// A later overwrite has been saved in place of the offer, whose last step this is.
    Overwritten(StepId),
}

/// An overwrite that waits, and the writes that would ride on it.
pub(super) struct Offer {
    first: Place,
    last: Place,
    remedy: Remedy,
    /// The strongest remedy among its writes. Only one that ends as much may take it.
    strongest: Remedy,
    /// The connection and step of the overwrite that runs in its place.
    taker: Option<(u64, StepId)>,
    is_overwritten: bool,
}

/// The earlier writes of a remedy's key, up to the first that it must wait for.
#[derive(Default)]
struct Earlier {
    is_clear: bool,
    /// Those that have not started within half a timeout. A peer that stops reading its replies holds no key.
    stuck: Vec<Place>,
    /// The connections whose offers it may take.
    offers: Vec<u64>,
}

/// The time before which `remedy` ends the writes of the abandoned connections, or of the others.
fn until(own: Place, remedy: Remedy, is_abandoned: bool, timeout: Duration) -> Duration {
    match remedy {
        Remedy::Set if !is_abandoned => own.received.saturating_sub(timeout),
        Remedy::BulkSet if !is_abandoned => Duration::ZERO,
        _ => own.received,
    }
}

fn offers_of(key: u64) -> RangeInclusive<(u64, u64)> {
    (key, 0)..=(key, u64::MAX)
}

impl State {
    fn earlier(&self, own: Place, remedy: Remedy, now: Duration, timeout: Duration) -> Earlier {
        let has_ended =
            |place: &Place| place.is_abandoned || self.closes.time_of(place.sender).is_some();
        let writes = [false, true].into_iter().flat_map(|is_abandoned| {
            let first = Place { key: own.key, is_abandoned, ..Place::default() };
            let received = until(own, remedy, is_abandoned || !self.closes.is_empty(), timeout);
            self.writes.range(first..Place { received, ..first })
        });
        let mut earlier = Earlier::default();
        let mut others = writes.filter(|(place, _)| {
            place.sender != own.sender
                && place.received < until(own, remedy, has_ended(place), timeout)
        });
        earlier.is_clear = others.all(|(place, write)| {
            let offer = self.offers.get(&(place.key, place.sender));
            if let Some(offer) = offer.filter(|offer| place.step <= offer.last.step) {
                let may_take = (offer.strongest..=Remedy::Erase).contains(&remedy)
                    && offer.last.received < own.received
                    && offer.taker.is_none();
                earlier.offers.extend(may_take.then_some(place.sender));
                let is_riding = offer.taker.is_some_and(|(sender, _)| sender == own.sender);
                return may_take || is_riding || offer.is_overwritten;
            }
            let is_young = now < place.received + timeout / 2;
            if !is_young && !write.is_running && remedy != Remedy::BulkSet {
                earlier.stuck.push(*place);
                return true;
            }
            // Pipelines that wait go together, or a crowd of them would take a round each.
            let ahead = (place.key, place.sender, 0)..(place.key, place.sender, place.step);
            is_young && !has_ended(place) && self.waiters.range(ahead).next().is_some()
        });
        earlier
    }

    /// Whether a later overwrite that waits is free to run, and will take the offer of `own`.
    fn has_taker(&self, own: Place, now: Duration, timeout: Duration) -> bool {
        let Some(offer) = self.offers.get(&(own.key, own.sender)) else { return false };
        self.offers.range(offers_of(own.key)).any(|(_, later)| {
            let reach = until(later.first, later.remedy, own.is_abandoned, timeout);
            if later.taker.is_some() || reach <= own.received || later.remedy < offer.strongest {
                return false;
            }
            let earlier = self.earlier(later.first, later.remedy, now, timeout);
            earlier.is_clear && earlier.offers.contains(&own.sender)
        })
    }

    /// Forgets the offer of a write that has ended, and those that it has taken in vain.
    pub(super) fn end_offers(&mut self, Place { key, sender, step, .. }: Place, has_taken: bool) {
        if self.offers.get(&(key, sender)).is_some_and(|offer| offer.first.step == step) {
            self.offers.remove(&(key, sender));
        }
        if has_taken {
            let is_vain =
                |offer: &Offer| offer.taker == Some((sender, step)) && !offer.is_overwritten;
            self.offers.extract_if(offers_of(key), |_, offer| is_vain(offer)).for_each(drop);
        }
    }
}

impl Ticket {
    /// Ends the writes that this `remedy` must follow. If the way is clear, start it at once.
    pub(crate) fn clear_way(&self, remedy: Remedy, now: Instant, timeout: Duration) -> Way {
        let (own, now, mut state) = (self.place, now - self.all.origin, self.all.state());
        match state.offers.get(&(own.key, own.sender)) {
            Some(offer) if offer.is_overwritten => return Way::Overwritten(offer.last.step),
            Some(offer) if offer.taker.is_some() => return Way::Blocked,
            // It will be refused, so it must end nothing.
            _ if remedy != Remedy::Settle && !state.writes.contains_key(&own) => return Way::Clear,
            _ => {}
        }
        // If that takes long, the remedy's mark refuses those writes instead.
        if state.closes.is_reading(own.sender, now.saturating_sub(timeout / 4)..own.received) {
            return Way::Blocked;
        }
        let earlier = state.earlier(own, remedy, now, timeout);
        earlier.stuck.iter().for_each(|place| _ = state.writes.remove(place));
        if !earlier.is_clear || state.has_taker(own, now, timeout) {
            if remedy >= Remedy::Erase {
                state.waiters.insert((own.key, own.sender, own.step));
            }
            return Way::Blocked;
        }
        state.offers.remove(&(own.key, own.sender));
        state.writes.entry(own).and_modify(|write| write.is_running = true);
        for sender in earlier.offers {
            self.has_taken.set(true);
            let taker = Some((own.sender, own.step));
            state.offers.entry((own.key, sender)).and_modify(|offer| offer.taker = taker);
        }
        for is_abandoned in [false, true] {
            let until = until(own, remedy, is_abandoned, timeout);
            let has_backlog = state.oldest_backlog(is_abandoned) < until
                || !state.closes.is_empty() && state.oldest_backlog(false) < until;
            if remedy != Remedy::BulkSet && has_backlog {
                state.marks.add(
                    (own.key, is_abandoned),
                    (until, own.sender),
                    remedy != Remedy::Set,
                );
            }
        }
        Way::Clear
    }

    pub(crate) fn has_offer(&self) -> bool {
        self.all.state().offers.contains_key(&(self.place.key, self.place.sender))
    }

    /// Offers an overwrite that is blocked, with as many of its `riders` as have not been superseded.
    pub(crate) fn offer<'a>(
        &self,
        remedy: Remedy,
        riders: impl Iterator<Item = (&'a Self, Option<Remedy>)>,
    ) {
        let (first, mut state) = (self.place, self.all.state());
        if !state.writes.contains_key(&first) {
            return;
        }
        let (mut last, mut strongest) = (first, remedy);
        for (rider, own) in riders.take_while(|(rider, _)| state.writes.contains_key(&rider.place))
        {
            (last, strongest) = (rider.place, own.map_or(strongest, |own| own.max(strongest)));
        }
        let offer = Offer { first, last, remedy, strongest, taker: None, is_overwritten: false };
        state.offers.insert((first.key, first.sender), offer);
    }

    /// Withdraws its offer, unless that has been taken. Others may be waiting for it to run.
    pub(crate) fn withdraw(&self) {
        let (lane, mut state) = ((self.place.key, self.place.sender), self.all.state());
        if state.offers.get(&lane).is_some_and(|offer| offer.taker.is_none()) {
            state.offers.remove(&lane);
        }
    }

    /// Notes that the write has been saved, in place of the offers that it took.
    pub(crate) fn confirm(&self) {
        if self.has_taken.get() {
            let Place { key, sender, step, .. } = self.place;
            for (_, offer) in self.all.state().offers.range_mut(offers_of(key)) {
                offer.is_overwritten |= offer.taker == Some((sender, step));
            }
        }
    }
}
