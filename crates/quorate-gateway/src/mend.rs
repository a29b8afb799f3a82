//! Reads commands' keys again, so that none of the commands shows half of a transaction.

use bytes::Bytes;
use foldhash::HashMap;

use crate::resp::Reply;
use crate::steps::Outcome;
use crate::store::Failure;

/// The keys of one command.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Mend {
    pub(crate) keys: Vec<Bytes>,
    /// If not, an empty value stands for each that is present.
    pub(crate) wants_values: bool,
}

pub(crate) type Values = Result<Vec<Option<Bytes>>, Failure>;

impl Mend {
    /// Has `get_all` read each key once, however often the command names it.
    pub(crate) async fn read<F>(&self, get_all: impl FnOnce(Vec<Bytes>) -> F) -> Values
    where
        F: Future<Output = Values>,
    {
        let (mut places, mut distinct) = (HashMap::default(), Vec::new());
        for key in &self.keys {
            places.entry(key).or_insert_with(|| {
                distinct.push(key.clone());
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
    let (mut shown, mut replies) = (HashMap::default(), Vec::new());
    for (mend, values) in mends.iter().zip(results) {
        let values = match values {
            Ok(values) => values,
            Err(failure) if replies.is_empty() => return Err(failure),
            Err(_) => break,
        };
        let pairs = || mend.keys.iter().zip(&values);
        if pairs().any(|(key, value)| shown.get(key).is_some_and(|earlier| earlier != value)) {
            break;
        }
        shown.extend(pairs().map(|(key, value)| (key, value.clone())));
        let kept = |bytes| if mend.wants_values { bytes } else { Bytes::new() };
        let items = values.into_iter().map(|value| Reply::optional(value.map(kept)));
        replies.push(Reply::Array(items.collect()));
    }
    Ok(Reply::Array(replies))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_key_that_is_named_twice_is_read_once() {
        let mend = Mend { keys: ["a", "b", "a"].map(Bytes::from).into(), wants_values: true };
        let get_all = async |keys: Vec<Bytes>| {
            assert_eq!(keys, ["a", "b"]);
            Ok(vec![Some("1".into()), None])
        };
        assert_eq!(mend.read(get_all).await, Ok(vec![Some("1".into()), None, Some("1".into())]));
    }

    #[test]
    fn a_later_command_shows_no_other_value_of_a_key_than_an_earlier_one() {
        let mends = ["b", "c", "d", "e"]
            .map(|own| Mend { keys: vec!["a".into(), own.into()], wants_values: true });
        let results = ["new", "new", "old", "new"].map(|a| Ok(vec![Some(a.into()), None]));
        let agreed = Reply::Array(vec![Reply::text("new"), Reply::Null]);
        assert_eq!(reply(&mends, results), Ok(Reply::Array(vec![agreed; 2])));
    }
}
