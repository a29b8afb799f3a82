//! Finds out whether a group's delay is a queue or a longer route. It can't change an answer.
//!
//! The [flow controller](super::flow) takes any delay beyond the least for a queue, since only that shows the queues
//! in a link. When there is much of it, the client asks the members how long their own queues are. If those don't explain
//! it, the client lets its own requests drain, and asks again. What is then left is distance. See journal/queue-or-route.md.

use super::ranking::past_liars;
use crate::client::context::Context;
use crate::client::links::Link;
use crate::client::{Cipher, Client};
use quorate_protocol::map::GroupId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Request, RequestId};

/// A shorter delay throttles nobody, and the least delay drifts up to it within a minute.
const NOTICED: Micros = 50 * MILLISECOND;
/// The least and the most time from one question to the next. It doubles while drains show no new route.
const GAPS: (Micros, Micros) = (SECOND, 8 * SECOND);
/// The longest that it holds batches back.
const LONGEST_DRAIN: Micros = SECOND / 2;
/// Batches wait for this long behind the second question, so that none is in its way.
const LEAD: Micros = 2 * MILLISECOND;

/// Each lasts until the [`Route`]'s time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Resting,
    Asking,
    Draining,
    Leading,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Route {
    stage: Stage,
    until: Micros,
    gap: Micros,
    /// The group's distance before the last drain, while that may yet show a longer one.
    before: Option<Micros>,
}

/// What one member has been asked, and has said.
#[derive(Default)]
pub(crate) struct Probe {
    /// The question, when that was sent, and whether nothing was ahead of it.
    asked: Option<(RequestId, Micros, bool)>,
    queue: Option<Micros>,
}

impl Link {
    /// The member says that a request has queued there for no longer than this.
    pub(crate) fn hear_queue(&mut self, now: Micros, request: RequestId, queue: Micros) {
        let Some((_, sent, was_alone)) = self.probe.asked.take_if(|it| it.0 == request) else {
            return;
        };
        self.probe.queue = Some(queue);
        if was_alone {
            let longer = (now - sent).saturating_sub(queue).saturating_sub(self.answers.least());
            self.answers.lengthen(longer);
            self.votes.lengthen(longer);
        }
    }
}

impl<C: Cipher> Context<C> {
    /// The part of the group's queueing that is not in its members, by their last word.
    fn unexplained(&self, group: GroupId) -> Micros {
        let (now, links) = (self.now.steady, self.links.of(group));
        // The queue behind large values is the client's own, and outlasts a drain.
        let is_loaded = |it: &Link| it.gave_large_at.is_some_and(|at| now < at + SECOND);
        let each = |it: &Link| {
            it.probe.queue.map_or(0, |said| it.answers.queueing(now).saturating_sub(said))
        };
        if links.iter().any(is_loaded) {
            0
        } else {
            past_liars(links.iter().map(each), &self.links.map)
        }
    }
}

impl<C: Cipher> Client<C> {
    /// Returns until when the group's batches must wait, if they must.
    pub(crate) fn review_route(&mut self, group: GroupId) -> Option<Micros> {
        let (now, ranking) = (self.cx.now.steady, &self.cx.group(group).ranking);
        let (distance, round_trip) = (ranking.distance, ranking.signal.round_trip * 5 / 4);
        let queue = self.cx.queue(group);
        if queue.route.before.is_some_and(|before| distance > before + NOTICED / 2) {
            queue.flow.restore();
            queue.route = Route { until: now + GAPS.0, ..Route::default() };
        }
        let (is_delayed, mut route) = (queue.flow.queueing() > NOTICED, queue.route);
        if now >= route.until && (is_delayed || route.stage != Stage::Resting) {
            let length;
            (route.stage, length) = match route.stage {
                Stage::Resting => {
                    route.gap = if now < route.until + GAPS.1 { route.gap } else { 0 };
                    route.before = None;
                    self.ask_queues(group, false);
                    (Stage::Asking, round_trip)
                }
                Stage::Asking if self.cx.unexplained(group) > NOTICED => {
                    (Stage::Draining, round_trip.min(LONGEST_DRAIN))
                }
                Stage::Asking => (Stage::Resting, GAPS.0),
                Stage::Draining => {
                    route.before = Some(distance);
                    self.ask_queues(group, true);
                    (Stage::Leading, LEAD)
                }
                Stage::Leading => {
                    route.gap = (2 * route.gap).clamp(GAPS.0, GAPS.1);
                    (Stage::Resting, route.gap)
                }
            };
            route.until = now + length;
            self.cx.queue(group).route = route;
        }
        matches!(route.stage, Stage::Draining | Stage::Leading).then_some(route.until)
    }

    fn ask_queues(&mut self, group: GroupId, has_drained: bool) {
        self.last_request += 1;
        let (now, request) = (self.cx.now.steady, self.last_request);
        let is_clear = has_drained && self.cx.outbox.on_wire(group) == 0;
        for link in &mut self.cx.group(group).links {
            let is_alone = is_clear && link.answers.is_idle(now) && link.votes.is_idle(now);
            link.probe = Probe { asked: Some((request, now, is_alone)), queue: None };
        }
        self.cx.send_to_all(group, &Request::Clock { request });
    }
}
