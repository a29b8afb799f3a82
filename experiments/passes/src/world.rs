//! One group and its network. Each method delivers one request and its reply.

use std::collections::BTreeMap;

use crate::check::History;
use crate::feed::Feed;
use crate::formats::*;
use crate::liar::Conduct;
use crate::random::Random;
use crate::replica::Replica;

pub struct World {
    pub cx: Context,
    pub random: Random,
    pub now: Time,
    /// The honest members. Those with higher numbers lie.
    pub replicas: Vec<Replica>,
    pub is_away: [bool; MAX_MEMBERS],
    pub conduct: Conduct,
    /// By key.
    pub history: Vec<History>,
    pub saved_writes: usize,
    /// By follower and peer, with the peer's count of starts.
    feeds: BTreeMap<(Member, Member), (usize, Feed)>,
}

impl World {
    pub fn new(mut cx: Context, random: Random, liars: usize, keys: usize) -> Self {
        cx.batches.push(Vec::new());
        Self {
            replicas: (0..cx.members() - liars).map(Replica::new).collect(),
            cx,
            random,
            now: 0,
            is_away: [false; MAX_MEMBERS],
            conduct: Conduct::Silent,
            history: vec![History::default(); keys],
            saved_writes: 0,
            feeds: BTreeMap::new(),
        }
    }

    pub fn is_liar(&self, member: Member) -> bool {
        member >= self.replicas.len()
    }

    /// Begins a session unless there is a usable one, and says whether the peer can be asked.
    fn connect(&mut self, follower: Member, peer: Member) -> bool {
        let honest = self.replicas.get(peer);
        if follower == peer
            || self.is_away[follower]
            || self.is_away[peer]
            || honest.is_some_and(|it| !it.is_voting())
        {
            return false;
        }
        let has_restarted =
            honest.map(|it| it.starts) != self.feeds.get(&(follower, peer)).map(|it| it.0);
        let sessions = &mut self.replicas[follower].pass.sessions;
        let is_spent = sessions.get(&peer).is_none_or(|it| {
            it.is_closed || it.is_spoiled && it.listed_under.is_some() && it.hints.is_empty()
        });
        if is_spent || has_restarted {
            let session = sessions.entry(peer).or_default();
            session.close(&self.cx);
            let from = if has_restarted { 0 } else { session.cursor };
            (session.is_closed, session.cursor) = (false, from);
            let Standing { known, watermark, .. } = self.replicas[follower].standing();
            if let Some(replica) = self.replicas.get_mut(peer) {
                replica.learn_incarnations(known, &self.cx);
                self.feeds.insert(
                    (follower, peer),
                    (replica.starts, Feed::new(replica, watermark, from, &self.cx)),
                );
            }
        }
        true
    }

    pub fn pull(&mut self, follower: Member, peer: Member) {
        if !self.connect(follower, peer) {
            return;
        }
        if let Some((_, feed)) = self.feeds.get_mut(&(follower, peer)) {
            let [follower, peer] =
                self.replicas.get_disjoint_mut([follower, peer]).expect("both are honest");
            let can_fetch = |it: Write| {
                peer.top(it.key) == Some(it) && !peer.disk.store.unreadable.contains(&it.key)
            };
            follower.read_page(feed.page(peer, &self.cx), can_fetch, &mut self.cx);
        } else if let Some(page) = self.lie_in_page(peer, follower) {
            let gives_values = self.random.percent(50);
            self.replicas[follower].read_page(page, |_| gives_values, &mut self.cx);
        }
    }

    /// Puts the follower's lookup to one peer.
    pub fn ask(&mut self, follower: Member, peer: Member) {
        if !self.connect(follower, peer) {
            return;
        }
        let mut answers = Vec::new();
        for key in Vec::from_iter(self.replicas[follower].pass.lookup.keys().copied()) {
            let answer = match self.feeds.get_mut(&(follower, peer)) {
                Some((_, feed)) => Some(feed.answer(&self.replicas[peer], key)),
                None => self.lie_in_lookup(peer, follower, key),
            };
            answers.extend(answer.map(|it| (key, it)));
        }
        self.replicas[follower].read_answers(peer, &answers, &mut self.cx);
    }

    /// A whole lookup, which nothing interrupts.
    pub fn look_up(&mut self, follower: Member) {
        self.replicas[follower].begin_lookup(&self.cx);
        (0..self.cx.members()).for_each(|peer| self.ask(follower, peer));
        self.replicas[follower].end_lookup(&mut self.cx);
        self.replicas[follower].advance(&mut self.cx);
    }

    /// The voters endorse their watermarks with no grace. Liars endorse anything.
    pub fn certify_horizon(&mut self) -> Horizon {
        let needed = self.cx.quorum() - (self.cx.members() - self.replicas.len());
        let voters =
            self.replicas.iter_mut().filter(|it| it.is_voting() && !self.is_away[it.member]);
        let endorsements = voters.map(|it| {
            it.disk.endorsed = it.disk.watermark;
            it.disk.endorsed
        });
        reached_by(needed, endorsements)
            .map_or(Horizon::default(), |ballot| Horizon { ballot, clock: self.now })
    }
}
