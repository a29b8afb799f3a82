//! Passes what replicas say to the sessions, rounds and calls that it concerns.

use super::links::{Session, ShownBounds};
use super::ops::task::{Phase, Task};
use super::ops::writes::{Said, Word};
use super::policy::flow::FULL_BYTES;
use super::policy::retention::weight;
use super::{Cipher, Client, Event, Obstacle, Output};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::map::NodeId;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{Refusal, Reply, Request};

impl<C: Cipher> Client<C> {
    /// Takes in an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.cx.now = now;
        let links = &mut self.cx.links;
        match event {
            Event::Connected(node) => {
                // What was meant for the last session must not go before this one's hello.
                links
                    .outputs
                    .retain(|output| !matches!(output, Output::Send(to, _) if *to == node));
                links.reset(node, Some(Session::default()), None);
                let credential = Some(Box::new(self.cx.credential.clone()));
                let hello = Request::Hello { credential, epoch: links.map.epoch() };
                links.outputs.push(Output::Send(node, hello));
                self.cx.offer_eras(node);
                // Its disk may have been restored, and a kept promise would build on an erased write.
                self.cx.kept.clear();
            }
            Event::Disconnected(node, why) => {
                links.reset(node, None, Some(Obstacle::Unreachable(why)))
            }
            Event::Reply(node, reply) => self.take_reply(node, reply),
        }
    }

    /// Notes that `node` has sent something that can't be decoded.
    pub fn garbled(&mut self, node: NodeId) {
        self.cx.caught_lying(node, Offence::UnfitReply);
    }

    fn take_reply(&mut self, node: NodeId, reply: Reply) {
        let (now, cx) = (self.cx.now.steady, &mut self.cx);
        let fits = reply.fits(&cx.links.map);
        let Some(session) = cx.links.session(node) else { return };
        match reply {
            // They may be those of a later map. No answer counts without bounds.
            Reply::Bounds(_) if !fits => session.bounds = ShownBounds::default(),
            _ if !fits => cx.caught_lying(node, Offence::UnfitReply),
            Reply::Denied(why) => cx.links.reset(node, None, Some(Obstacle::Denied(why))),
            Reply::Standing(standing) => {
                cx.links.note_life(node, &standing, cx.unused_ballot());
                cx.links.set_standing(now, node, standing);
            }
            Reply::Map(_) | Reply::Writer(_) | Reply::Era(_) | Reply::Revocations(_)
                if session.allowance.is_forging(now) => {}
            Reply::Map(map) => self.offer_map(node, map),
            Reply::Writer(credential) => {
                let is_own = credential.holder().namespace == cx.credential.holder().namespace;
                if !is_own || !cx.verifier.learn_writer(&credential) {
                    cx.caught_lying(node, Offence::ForgedCredential);
                }
            }
            Reply::Revocations(revocations) => {
                if !cx.learn_revocations(&revocations) {
                    cx.caught_lying(node, Offence::ForgedCredential);
                }
            }
            Reply::Era(certificate) => {
                if !self.learn_era(certificate) {
                    self.cx.caught_lying(node, Offence::ForgedRotation);
                }
            }
            Reply::Bounds(sets) => {
                session.bounds = ShownBounds(sets);
                cx.pass_newcomer(node);
            }
            Reply::Ceiling(ceiling) => session.shown_ceiling = Some(ceiling),
            Reply::Shortage(shortage) => session.shortage = shortage,
            Reply::WantVotes(root) => cx.sent.asked(node, &root, &mut cx.links.outputs),
            Reply::WantClock => cx.sign_clock(node),
            Reply::Offer(ids) => self.offered(node, ids),
            reply => self.take_answer(node, reply),
        }
    }

    /// Takes in a reply to a round or a call.
    fn take_answer(&mut self, node: NodeId, reply: Reply) {
        let Some((group, place, link)) = self.cx.links.find(node) else { return };
        let request = match &reply {
            Reply::Voted(voted) => self.cx.sent.voted((group, node), voted),
            reply => reply.request(),
        };
        let (now, bytes) = (self.cx.now.steady, weight(&reply));
        let mut answered = None;
        match (&reply, request) {
            (Reply::Found { .. }, Some(id)) => {
                answered = link.answers.replied(now, id).then_some(id)
            }
            (Reply::Voted(_), Some(id)) => _ = link.votes.replied(now, id),
            (Reply::Clock { queue, .. }, Some(id)) => link.hear_queue(now, id, *queue),
            (Reply::Refused { .. }, Some(id)) => {
                link.answers.refused(id);
                link.votes.refused(id);
            }
            _ => {}
        }
        link.answers.received();
        link.retained += bytes;
        let (counts, may_be_over) =
            (link.counts(), link.retained > self.cx.tuning.limits.retained_reply_bytes);
        if bytes >= FULL_BYTES / 2 {
            // The queue behind large values is the client's own, and waiting would not shorten it.
            self.cx.queue(group).flow.stop_pacing();
        }
        if let Some(request) = answered {
            let signal = self.cx.group(group).ranking.signal;
            self.cx.queue(group).flow.replied(now, request, signal);
        }
        match reply {
            _ if !counts => return,
            Reply::Tell { id, .. } | Reply::Declined { id, .. }
                if self.cx.group_of(&id) != group => {}
            Reply::Tell { id, tell, clock } => self.take_tell(place, id, tell, (clock, bytes)),
            Reply::Declined { id, ballot, why } => self.take_refusal(place, id, ballot, why),
            reply => {
                let task = request.and_then(|it| self.tasks.get_mut(&it));
                // Going over a round costs far more than a small frame costs a liar.
                if let Some(task) = task.filter(|task| task.round.group == group)
                    && task.hear(&mut self.cx, place, reply)
                {
                    let request = task.round.request;
                    self.advance(request, false);
                }
            }
        }
        if may_be_over {
            self.shed_replies(group, place);
        }
    }

    fn take_tell(&mut self, place: usize, id: Id, tell: Tell, (clock, bytes): (Micros, usize)) {
        let Self { cx, tasks, gets, .. } = self;
        let Some((bounds, tell)) = cx.screen(place, &id, tell) else { return };
        for request in gets.get(&id).into_iter().flatten() {
            let task = tasks.get_mut(request).expect("a listed get is running");
            task.sync(cx);
            if let Task { round, phase: Phase::Get(get) } = task {
                get.hear(cx, round, (place, clock, bytes), (bounds, tell.clone()));
                // Otherwise the get goes over it at its next timeout.
                self.stirred_tasks.extend(round.admit_tell(place).then_some(*request));
            }
        }
        self.tell_call(id, (Word { place, said: Said::Tell(bounds, tell, bytes) }, Some(clock)));
    }

    fn tell_call(&mut self, id: Id, word: (Word, Option<Micros>)) {
        let Self { cx, tasks, rows, .. } = self;
        let Some(writes) = rows.of(&id) else { return };
        // The column must first drop the answers that no longer count.
        let take_promise = |(place, era), (lookup, number)| match tasks.get_mut(&lookup)? {
            Task { round, phase: Phase::Lookup(column) } if round.is_synced_with(era) => {
                column.take_answer(place, number)
            }
            _ => None,
        };
        writes.hear(cx, word, take_promise);
    }

    fn take_refusal(&mut self, place: usize, id: Id, ballot: Option<Ballot>, why: Refusal) {
        for request in self.gets.get(&id).filter(|_| ballot.is_none()).into_iter().flatten() {
            let task = self.tasks.get_mut(request).expect("a listed get is running");
            task.sync(&mut self.cx);
            task.round.replied(place);
            task.refused(&mut self.cx, place, why);
        }
        self.tell_call(id, (Word { place, said: Said::Declined(ballot, why) }, None));
    }
}
