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
        Self { most, in_use: 1, last: None, wanted: None }
    }

    pub(crate) fn in_use(&self) -> usize {
        self.in_use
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
        self.wanted = change.map(|change| (change, 1 + count.map_or(0, |it| it.1)));
        let (change, _) = self
            .wanted
            .take_if(|(it, count)| *count >= if it.is_whole { LOOKS.1 } else { LOOKS.0 })?;
        self.in_use = if change.is_whole { change.from } else { self.in_use.max(change.to + 1) };
        self.last = None;
        Some(change)
    }

    fn choose(&self, busy: &[f64]) -> Option<Move> {
        let by_load = |a: &usize, b: &usize| busy[*a].total_cmp(&busy[*b]);
        let (from, last) = ((0..busy.len()).max_by(by_load)?, busy.len() - 1);
        if busy[from] >= FULL {
            let roomy = (0..busy.len()).min_by(by_load).filter(|it| busy[*it] < ROOMY);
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
