//! Reads commands' keys again, so that each command shows them as they were at one instant.

use bytes::Bytes;
use foldhash::HashMap;
use quorate_client::Provenance;
use quorate_engine::composite::MAX_BYTES;

use crate::action::{Cell, KeyAction, Value};
use crate::resp::Reply;
use crate::steps::Outcome;
use crate::store::Failure;

/// The keys of one command.
#[derive(Clone, PartialEq)]
pub(crate) struct Mend {
    pub(crate) keys: Vec<Bytes>,
    /// The read that it makes of each.
    pub(crate) action: KeyAction,
    /// What each get found. A rider has none, since its values fit in memory.
    pub(crate) found: Vec<Provenance>,
}

pub(crate) type Values = Result<Vec<Option<Value>>, Failure>;

impl Mend {
    /// If not, an empty value stands for each that is present.
    pub(crate) fn wants_values(&self) -> bool {
        self.action != KeyAction::Exists
    }

    /// How many bytes of values it holds at once, if they are as its gets found them.
    pub(crate) fn bytes_held(&self) -> usize {
        let all = self.found.iter().map(Provenance::bytes_read).sum();
        if self.wants_values() { all } else { MAX_BYTES.min(all) }
    }

    /// Has `get_all` read each key once, however often the command names it.
    pub(crate) async fn read<F>(
        &self,
        get_all: impl FnOnce(Vec<(Vec<u8>, Provenance)>) -> F,
    ) -> Values
    where
        F: Future<Output = Values>,
    {
        let (mut places, mut distinct) = (HashMap::default(), Vec::new());
        for (index, key) in self.keys.iter().enumerate() {
            places.entry(key).or_insert_with(|| {
                distinct.push((key.to_vec(), self.found.get(index).copied().unwrap_or_default()));
                distinct.len() - 1
            });
        }
        let values = get_all(distinct).await?;
        Ok(self.keys.iter().map(|key| values[places[key]].clone()).collect())
    }
}

/// An array for each of a connection's commands, whose keys were read concurrently.
///
/// A later command may have found an older value. So the reply ends before the first command that
/// failed, or that disagrees with an earlier one about a key.
pub(crate) fn reply(mends: &[Mend], results: impl IntoIterator<Item = Values>) -> Outcome {
    // What each key has shown, and whether that was its value or only its presence.
    let (mut shown, mut replies) = (HashMap::<_, (Option<Value>, bool)>::default(), Vec::new());
    for (mend, values) in mends.iter().zip(results) {
        let values = match values {
            Ok(values) => values,
            Err(failure) if replies.is_empty() => return Err(failure),
            Err(_) => break,
        };
        let pairs = || mend.keys.iter().zip(&values);
        let disagrees = |(key, value): (_, &Option<Value>)| match shown.get(key) {
            Some((earlier, true)) if mend.wants_values() => earlier != value,
            Some((earlier, _)) => earlier.is_some() != value.is_some(),
            None => false,
        };
        if pairs().any(disagrees) {
            break;
        }
        for (key, value) in pairs() {
            if mend.wants_values() || !shown.contains_key(key) {
                shown.insert(key, (value.clone(), mend.wants_values()));
            }
        }
        let answer = |value| mend.action.apply(&mut Cell::new(value, None));
        replies.push(Reply::Array(values.into_iter().map(answer).collect()));
    }
    Ok(Reply::Array(replies))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn string(text: &'static str) -> Option<Value> {
        Some(Value::string(text.into()))
    }

    #[tokio::test]
    async fn a_key_that_is_named_twice_is_read_once() {
        let mend = Mend {
            keys: ["a", "b", "a"].map(Bytes::from).into(),
            action: KeyAction::GetIfString,
            found: Vec::new(),
        };
        let get_all = async |gets: Vec<(Vec<u8>, _)>| {
            assert_eq!(Vec::from_iter(gets.into_iter().map(|get| get.0)), [b"a", b"b"]);
            Ok(vec![string("1"), None])
        };
        assert_eq!(mend.read(get_all).await, Ok(vec![string("1"), None, string("1")]));
    }

    #[test]
    fn a_command_that_shows_only_presence_hides_no_disagreement() {
        let mends = [true, false, true, true].map(|wants_values| Mend {
            keys: vec!["a".into()],
            action: if wants_values { KeyAction::GetIfString } else { KeyAction::Exists },
            found: Vec::new(),
        });
        for (values, agreed) in [
            ([Some("new"), Some(""), Some("new"), Some("new")], 4),
            ([Some("new"), Some(""), Some("old"), Some("old")], 2),
            ([Some("new"), None, Some("new"), Some("new")], 1),
        ] {
            let results = values.map(|value| Ok(vec![value.and_then(string)]));
            assert!(matches!(reply(&mends, results), Ok(Reply::Array(it)) if it.len() == agreed));
        }
    }

    #[test]
    fn a_later_command_shows_no_other_value_of_a_key_than_an_earlier_one() {
        let mends = ["b", "c", "d", "e"].map(|own| Mend {
            keys: vec!["a".into(), own.into()],
            action: KeyAction::GetIfString,
            found: Vec::new(),
        });
        let results = ["new", "new", "old", "new"].map(|a| Ok(vec![string(a), None]));
        let agreed = Reply::Array(vec![Reply::text("new"), Reply::Null]);
        assert_eq!(reply(&mends, results), Ok(Reply::Array(vec![agreed; 2])));
    }
}
