//! A slab that fills its lowest free places first.
//!
//! Values that are inserted together then lie in rising order, so a batch walks memory as the processor prefetches
//! it. A slab that reuses the last place freed soon scatters them, and misses the cache to find each next place.

/// An empty slab frees its room if that is for more than this many.
const KEPT_ROOM: usize = 1 << 14;

/// Values by number.
pub struct Slab<T> {
    values: Vec<Option<T>>,
    /// A bit for each place that is taken. No word before `first` has a free one.
    taken: Vec<u64>,
    first: usize,
    len: usize,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { values: Vec::new(), taken: Vec::new(), first: 0, len: 0 }
    }
}

impl<T> Slab<T> {
    /// How many values it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The number that the next value will get.
    #[inline]
    pub fn vacant(&mut self) -> usize {
        while self.taken.get(self.first) == Some(&u64::MAX) {
            self.first += 1;
        }
        64 * self.first + self.taken.get(self.first).map_or(0, |word| word.trailing_ones() as usize)
    }

    /// Returns the value's number.
    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        let number = self.vacant();
        match self.values.get_mut(number) {
            Some(place) => *place = Some(value),
            None => {
                self.values.push(Some(value));
                self.taken.resize(number / 64 + 1, 0);
            }
        }
        self.taken[number / 64] |= 1 << (number % 64);
        self.len += 1;
        number
    }

    /// Takes out the value with this number.
    ///
    /// # Panics
    /// If there is none.
    #[inline]
    pub fn remove(&mut self, number: usize) -> T {
        let value = self.values[number].take().expect("the place is taken");
        self.taken[number / 64] &= !(1 << (number % 64));
        (self.first, self.len) = (self.first.min(number / 64), self.len - 1);
        if self.len == 0 && self.values.len() > KEPT_ROOM {
            *self = Self::default();
        }
        value
    }

    /// The value with this number.
    #[inline]
    pub fn get(&self, number: usize) -> Option<&T> {
        self.values.get(number)?.as_ref()
    }

    /// The same, to change.
    #[inline]
    pub fn get_mut(&mut self, number: usize) -> Option<&mut T> {
        self.values.get_mut(number)?.as_mut()
    }

    /// A hint that the value with this number is about to be used.
    #[inline]
    pub fn prefetch(&self, number: usize) {
        self.values.get(number).into_iter().for_each(crate::prefetch::prefetch);
    }

    /// Its values, in the order of their numbers.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let words = self.values.chunks(64).zip(&self.taken);
        words.filter(|(_, word)| **word != 0).flat_map(|(values, _)| values).flatten()
    }

    /// The same, to change.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let words = self.values.chunks_mut(64).zip(&self.taken);
        words.filter(|(_, word)| **word != 0).flat_map(|(values, _)| values).flatten()
    }
}

impl<T> std::ops::Index<usize> for Slab<T> {
    type Output = T;

    fn index(&self, number: usize) -> &T {
        self.get(number).expect("it has a value of that number")
    }
}

impl<T> std::ops::IndexMut<usize> for Slab<T> {
    fn index_mut(&mut self, number: usize) -> &mut T {
        self.get_mut(number).expect("it has a value of that number")
    }
}

impl<T> IntoIterator for Slab<T> {
    type Item = T;
    type IntoIter = std::iter::Flatten<std::vec::IntoIter<Option<T>>>;

    fn into_iter(self) -> Self::IntoIter {
        self.values.into_iter().flatten()
    }
}

#[test]
fn it_fills_the_lowest_places_and_frees_a_bursts_room() {
    let mut slab = Slab::default();
    assert!((0..2 * KEPT_ROOM).all(|number| slab.insert(number) == number));
    let freed = [700, 3, 64, 63];
    assert_eq!(freed.map(|number| slab.remove(number)), freed);
    assert_eq!((slab.get(3), slab.get(4), slab.iter().count()), (None, Some(&4), slab.len()));
    assert_eq!([(); 5].map(|()| slab.insert(0)), [3, 63, 64, 700, 2 * KEPT_ROOM]);
    (0..=2 * KEPT_ROOM).for_each(|number| _ = slab.remove(number));
    assert_eq!(slab.values.capacity(), 0);
}
