//! Decides how many threads of one kind a gateway uses. The fewest that keep up cost the least, since their turns and
//! batches are fullest. It goes by CPU time, so a thread that only waits for a core gets no help that would wait too.

use std::time::Duration;

use tokio::time::Instant;

/// A thread that is this busy gives half of its work away.
const FULL: f64 = 0.85;
/// One is added unless another is less busy than this.
const ROOMY: f64 = 0.4;
/// The last gives up all of its work if it and another are less busy than this together.
const LIGHT: f64 = 0.6;
/// Either must hold in so many looks in a row, none of which covers the last move.
const LOOKS: (u32, u32) = (2, 8);

pub(crate) struct Balance {
    most: usize,
    /// The threads before this one have work.
    in_use: usize,
    spares_first: bool,
    /// Whether the first has given up all that it can.
    is_first_bare: bool,
    /// When it last looked, and each thread's CPU time then.
    last: Option<(Instant, Vec<Duration>)>,
    /// What the last looks have called for, and how many.
    wanted: Option<(Move, u32)>,
}

/// Half of a thread's work, or all of it, should go to another. Threads are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Move {
    pub(crate) from: usize,
    pub(crate) to: usize,
    pub(crate) is_whole: bool,
}

impl Balance {
    pub(crate) fn new(most: usize) -> Self {
        Self {
            most,
            in_use: 1,
            spares_first: false,
            is_first_bare: false,
            last: None,
            wanted: None,
        }
    }

    pub(crate) fn in_use(&self) -> usize {
        self.in_use
    }

    /// While this holds, the first thread gives up all that it can once its load is not [light](LIGHT), and gets nothing
    /// back until it is. Times from before a change are not compared with later ones.
    pub(crate) fn spare_first(&mut self, spares_first: bool) {
        if std::mem::replace(&mut self.spares_first, spares_first) != spares_first {
            (self.last, self.wanted) = (None, None);
        }
    }

    /// Takes the CPU time that each thread has used so far.
    pub(crate) fn look(
        &mut self,
        now: Instant,
        times: impl Iterator<Item = Duration>,
    ) -> Option<Move> {
        let times = Vec::from_iter(times);
        self.in_use = self.in_use.min(times.len());
        let (then, before) = self.last.replace((now, times.clone()))?;
        let share = |(time, before): (&Duration, &Duration)| {
            time.saturating_sub(*before).div_duration_f64(now - then)
        };
        let busy = Vec::from_iter(times.iter().zip(&before).take(self.in_use).map(share));
        let change = self.choose(&busy);
        let count = self.wanted.filter(|it| {
            change.is_some_and(|new| (new.from, new.is_whole) == (it.0.from, it.0.is_whole))
        });
        let is_fold = |it: &Move| it.is_whole && it.from > 0;
        self.wanted = change.map(|change| (change, 1 + count.map_or(0, |it| it.1)));
        let (change, _) = self
            .wanted
            .take_if(|(it, count)| *count >= if is_fold(it) { LOOKS.1 } else { LOOKS.0 })?;
        self.in_use = if is_fold(&change) { change.from } else { self.in_use.max(change.to + 1) };
        self.is_first_bare =
            change.to > 0 && (self.is_first_bare || change.from == 0 && change.is_whole);
        self.last = None;
        Some(change)
    }

    fn choose(&self, busy: &[f64]) -> Option<Move> {
        let by_load = |a: &usize, b: &usize| busy[*a].total_cmp(&busy[*b]);
        let first = usize::from(self.spares_first);
        let (last, others) = (busy.len().checked_sub(1)?, first..busy.len());
        if self.spares_first && !self.is_first_bare && busy[0] >= LIGHT && self.most > 1 {
            return Some(Move { from: 0, to: others.min_by(by_load).unwrap_or(1), is_whole: true });
        }
        let from = others.clone().max_by(by_load)?;
        if busy[from] >= FULL {
            let roomy = others.min_by(by_load).filter(|it| busy[*it] < ROOMY);
            let to = roomy.or((busy.len() < self.most).then_some(busy.len()))?;
            return Some(Move { from, to, is_whole: false });
        }
        let to = (0..last).min_by(by_load).filter(|it| busy[*it] + busy[last] < LIGHT)?;
        Some(Move { from: last, to, is_whole: true })
    }
}

#[test]
fn threads_are_added_while_one_is_full_and_folded_once_the_load_has_gone() {
    let (mut balance, mut now) = (Balance::new(4), Instant::now());
    let (mut times, mut shares) = ([Duration::ZERO; 4], [1.0f64, 0.0, 0.0, 0.0]);
    let mut settle = |load: f64| {
        let mut moves = 0;
        for look in 0..200 {
            now += Duration::from_secs(1);
            (0..4)
                .for_each(|at| times[at] += Duration::from_secs_f64((load * shares[at]).min(1.0)));
            if let Some(Move { from, to, is_whole }) = balance.look(now, times.into_iter()) {
                let moved = shares[from] / if is_whole { 1.0 } else { 2.0 };
                (shares[from], shares[to]) = (shares[from] - moved, shares[to] + moved);
                moves += usize::from(look >= 100);
            }
        }
        assert_eq!(moves, 0, "it does not settle at {load}");
        assert!(shares[balance.in_use()..].iter().all(|share| *share == 0.0));
        balance.in_use()
    };
    assert_eq!([0.8, 1.2, 0.7, 3.0, 9.0, 0.3].map(&mut settle), [1, 2, 2, 4, 4, 1]);
}

/// Transactions take half of the first thread, and can't move.
#[test]
fn a_first_thread_that_is_spared_gives_up_everything_before_it_is_full() {
    let (mut balance, mut now, mut times) = (Balance::new(4), Instant::now(), [Duration::ZERO; 2]);
    let mut moves = |spares_first, loads: [f64; 2]| {
        let look = |_| {
            now += Duration::from_secs(1);
            (0..2).for_each(|at| times[at] += Duration::from_secs_f64(loads[at]));
            balance.spare_first(spares_first);
            balance.look(now, times.into_iter())
        };
        Vec::from_iter((0..12).filter_map(look).map(|it| (it.from, it.to, it.is_whole)))
    };
    assert_eq!(moves(false, [0.7, 0.0]), []);
    assert_eq!(moves(true, [0.7, 0.0]), [(0, 1, true)]);
    assert_eq!(moves(true, [0.9, 0.2]), []);
    assert_eq!(moves(true, [0.2, 0.2]), [(1, 0, true)]);
}
