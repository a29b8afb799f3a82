//! Interleaves, pauses and crashes tasks, and the requests that a task has in flight together.

use std::future::poll_fn;
use std::mem::replace;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use super::Sim;

pub type Task<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

/// Lets anything else happen, for any length of time.
pub async fn step() {
    let mut has_waited = false;
    poll_fn(|_| if replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }).await
}

fn advance<F: Future + ?Sized>(future: Pin<&mut F>) -> Option<F::Output> {
    match future.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}

impl Sim {
    /// Starts the futures together, and advances them in any order.
    pub async fn all<F: Future>(&self, futures: impl IntoIterator<Item = F>) -> Vec<F::Output> {
        let mut running: Vec<_> = futures.into_iter().map(Box::pin).enumerate().collect();
        let mut outputs: Vec<_> = running.iter().map(|_| None).collect();
        let mut chosen = None;
        loop {
            running.retain_mut(|(index, future)| {
                if chosen.is_none_or(|chosen| chosen == *index) {
                    outputs[*index] = advance(future.as_mut());
                }
                outputs[*index].is_none()
            });
            if running.is_empty() {
                return outputs.into_iter().map(Option::unwrap).collect();
            }
            step().await;
            chosen = (!self.is_lockstep.get()).then(|| running[self.random.below(running.len())].0);
        }
    }

    pub async fn both<A: Future, B: Future>(&self, first: A, second: B) -> (A::Output, B::Output) {
        let (mut a, mut b) = (None, None);
        let tasks: [Task; 2] =
            [Box::pin(async { a = Some(first.await) }), Box::pin(async { b = Some(second.await) })];
        self.all(tasks).await;
        (a.unwrap(), b.unwrap())
    }

    /// Runs tasks in bursts, and calls `between` before each step. Returns whether they all ended or crashed.
    /// `between` may start one more task.
    pub fn interleave<'a>(
        &self,
        tasks: Vec<Task<'a>>,
        crash_odds: usize,
        between: impl Fn() -> Option<Task<'a>>,
    ) -> bool {
        let random = &self.random;
        self.is_lockstep.set(false);
        let mut tasks: Vec<_> =
            tasks.into_iter().map(|task| (0, random.pick(&[3, 8, 30]), task)).collect();
        for _ in 0..20_000 {
            let Some(next) = (0..tasks.len()).min_by_key(|&index| tasks[index].0) else {
                return true;
            };
            let (wake, burst, task) = &mut tasks[next];
            if random.one_in(*burst) {
                *wake += 1 + random.below(random.pick(&[4, 30, 300]));
            }
            let started = between().map(|task| {
                (*wake + random.below(random.pick(&[1, 4, 30])), random.pick(&[3, 8, 30]), task)
            });
            self.pass(1);
            let crashes = random.one_in(crash_odds);
            if crashes {
                self.count("crashes");
            }
            if crashes || advance(task.as_mut()).is_some() {
                drop(tasks.swap_remove(next));
            }
            tasks.extend(started);
        }
        false
    }

    /// Runs one call with no rival. Returns its result and its rounds, unless it waits for good.
    pub fn alone<F: Future>(&self, call: F) -> Option<(F::Output, u32)> {
        self.alone_for(200, pin!(call))
    }

    /// Leaves the call paused if it needs more than so many rounds.
    pub fn alone_for<F: Future>(
        &self,
        rounds: u32,
        mut call: Pin<&mut F>,
    ) -> Option<(F::Output, u32)> {
        self.is_lockstep.set(true);
        (0..=rounds).find_map(|rounds| Some((advance(call.as_mut())?, rounds)))
    }
}
