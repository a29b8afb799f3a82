//! Each mutation removes one rule of the design.

macro_rules! mutations {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Mutation {
            $($(#[$doc])* $name,)*
            /// Replicas accept any number of open writes. This costs only memory and identity writes.
            NoOpenLimit,
            /// A session does not begin with the peer's open batches. This costs only identity writes.
            NoOpeningReceipts,
        }

        /// The mutations that must fail a check.
        pub const UNSOUND: &[Mutation] = &[$(Mutation::$name),*];
    };
}

mutations! {
    /// A top at exactly the holders' watermark agrees with their candidate.
    ReachIncludesWatermark,
    /// 2f receipts make a write final.
    FewReceipts,
    /// A receipt stands for its whole batch.
    NoBitmap,
    /// A superseded incarnation's receipts still count.
    StaleReceipts,
    /// A session's opening receipts include copied writes.
    ReceiptsForCopies,
    /// A final write leaves the table before the seal has passed it.
    LeavesTableEarly,
    /// A page that leaves out receipts carries the seal anyway.
    SealOvertakes,
    /// 2f members raise a watermark.
    FewSeals,
    /// The watermark passes the replica's own open writes.
    PassesOpenWrites,
    /// A hint that comes during a listing blocks only the targets above its ballot.
    ListedHintBlocksLittle,
    /// A listing ends where the log ended when it began.
    ListingStopsShort,
    /// An answer to a lookup is no hint, although the listing then omits it.
    AnswersAreNotHints,
    /// A lookup dismisses hints that its quorum has not sealed.
    DismissesUnsealed,
    /// A lookup lowers a top that its quorum has not sealed.
    LowersUnsealed,
    /// A lookup's result is applied although the key changed meanwhile.
    StaleLookup,
    /// A merge copies an undecided write that is below its own watermark.
    CopiesBelowWatermark,
    /// A session still counts after one of its hints was shed for lack of room.
    ShedsSilently,
    /// A listing goes on in a new session without the hints of the last.
    ResumesWithoutHints,
    /// It goes on from after a hint that was shed.
    ResumesPastShedHint,
    /// A listing omits unreadable records.
    OmitsUnreadable,
    /// A replica that is behind a peer's horizon does not check its own keys.
    NoComparison,
    /// The horizon that matters is the one at a listing's start.
    HorizonAtStart,
    /// Compaction retires a dropped key's last entry before a checkpoint covers it.
    RetiresEarly,
    /// A restart serves dropped records until it next drops them.
    RestartSkipsDrops,
    /// A restart takes every record for final.
    RestartForgetsOpen,
}
