//! What recovery waited for, and whether that was moving or stuck.

use std::fmt;
use std::time::Duration;

/// A wait this short is only the time that it takes to look, and is not reported.
const BRIEF: Duration = Duration::from_millis(100);

/// All times are from the end of the last fault.
#[derive(Debug, Default)]
pub struct Recovery {
    /// Until a change of the map and a rotation had finished, and every honest replica voted.
    pub took: Duration,
    waits: Vec<Wait>,
}

/// One thing that was unfinished.
#[derive(Debug)]
struct Wait {
    what: &'static str,
    /// When it was first seen to be finished.
    until: Duration,
    /// Each state that it was seen in, and since when. Never empty.
    states: Vec<(Duration, String)>,
    is_over: bool,
}

impl Recovery {
    /// Notes all that is `unfinished` at `now`, with its state. Returns a line for each new state.
    pub(super) fn observe(
        &mut self,
        now: Duration,
        unfinished: Vec<(&'static str, String)>,
    ) -> Vec<String> {
        self.took = now;
        for wait in self.waits.iter_mut().filter(|wait| !wait.is_over) {
            wait.until = now;
            wait.is_over = !unfinished.iter().any(|(what, _)| *what == wait.what);
        }
        let mut news = Vec::new();
        for (what, state) in unfinished {
            let line = format!("waiting for {what}: {state}");
            match self.waits.iter_mut().find(|wait| wait.what == what) {
                Some(wait) if wait.states.last().is_some_and(|(_, last)| *last == state) => {
                    continue;
                }
                Some(wait) => wait.states.push((now, state)),
                None => {
                    let states = vec![(now, state)];
                    self.waits.push(Wait { what, until: now, states, is_over: false });
                }
            }
            news.push(line);
        }
        news
    }
}

impl Wait {
    /// The state that it stayed in for longest, and for how long.
    fn longest_stay(&self) -> (Duration, &str) {
        let ends = self.states.iter().skip(1).map(|(since, _)| *since).chain([self.until]);
        let stays = self.states.iter().zip(ends);
        let stays = stays.map(|((since, state), end)| (end - *since, state.as_str()));
        stays.max().expect("it has a state")
    }
}

impl fmt::Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "recovered  in {:.1} s", self.took.as_secs_f64())?;
        let waits = self.waits.iter().filter(|wait| wait.until - wait.states[0].0 >= BRIEF);
        if let Some(last) = waits.clone().max_by_key(|wait| wait.until) {
            write!(f, ", waiting last for {}", last.what)?;
        }
        for wait in waits {
            let (since, first) = &wait.states[0];
            let (since, until) = (since.as_secs_f64(), wait.until.as_secs_f64());
            write!(f, "\nwaited     from {since:.1} to {until:.1} s for {} ({first})", wait.what)?;
            if wait.states.len() > 1 {
                let (stay, state) = wait.longest_stay();
                write!(f, "; its longest step took {:.1} s ({state})", stay.as_secs_f64())?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_names_what_ended_last_and_where_that_stood_still() {
        let mut recovery = Recovery::default();
        let mut observe = |seconds: f64, unfinished: &[(&'static str, &str)]| {
            let unfinished = unfinished.iter().map(|&(what, state)| (what, state.into()));
            recovery.observe(Duration::from_secs_f64(seconds), unfinished.collect())
        };
        assert_eq!(observe(0.0, &[("the rotation", "10%"), ("the change", "copying")]).len(), 2);
        assert_eq!(
            observe(1.0, &[("the rotation", "40%"), ("the change", "copying")]),
            ["waiting for the rotation: 40%"]
        );
        assert!(observe(3.0, &[("the rotation", "40%")]).is_empty());
        observe(8.0, &[("the rotation", "90%")]);
        observe(9.0, &[("replicas", "node-1 did not answer")]);
        observe(9.03, &[]);
        assert_eq!(
            recovery.to_string(),
            "recovered  in 9.0 s, waiting last for the rotation\n\
             waited     from 0.0 to 9.0 s for the rotation (10%); its longest step took 7.0 s (40%)\n\
             waited     from 0.0 to 3.0 s for the change (copying)"
        );
    }
}
