//! The safety rules that the simulation can take out, to show that its checks need each one.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// A starting member hears every other member first.
    HearEveryone,
    /// It follows any newer membership in their answers.
    FollowMembership,
    /// Members that are themselves starting answer too.
    AnswerWhileStarting,
    /// It saves the highest reported term before it acknowledges anything.
    AdoptTerm,
    /// It votes for nobody in that term.
    AbstainInTerm,
    /// It votes for no log behind the best reported.
    VoteFloor,
    /// It stands for election only once it holds that log.
    StandFloor,
    /// A new leader waits out the old lease before it serves.
    WaitOutLease,
    /// A leadership ends when another has begun, and its writes then count for nothing.
    FenceLeadership,
    /// Until an entry of its term commits, a leader renews its lease only if no member holds another beginning.
    NoOpenBeginning,
    /// Records from a backup are marked stale unless another member vouches for them.
    MarkStale,
    /// Members that are silent, empty or doubted vouch for nothing.
    CountVouchers,
    /// Log entries are synced before they are acknowledged.
    SyncLog,
    /// A leadership's writes take effect once each, and with no gap.
    NumberWrites,
    /// A member's process is refused once a later one has started.
    RefuseOldRuns,
    /// A start tells each member of the processes that the others know to be replaced.
    TellOfOldRuns,
    /// A process that has already taken part replaces only one that it knows to be earlier.
    ShowSuccession,
    /// A home with no keepers begins a history at every start.
    OwnHistory,
    /// Word of a clean stop counts for the next start alone.
    OneHeir,
    /// After a crash, a member does without another only if its disk has all that it had pledged.
    MatchPledge,
    /// The member that it does hear must have met the crashed process last.
    MetLast,
    /// A clean stop leaves no pledge.
    ErasePledge,
    /// A keeper cuts the wait for the home's lease short only if no keeper has renewed that.
    HearEveryKeeper,
    /// A start beside a keeper that cannot vouch hears the home's spares too.
    HearSpares,
    /// A start hears those whom a replaced member names as the later members.
    HearSuccessors,
}

#[cfg(all(test, feature = "sabotage"))]
thread_local! {
    pub(crate) static REMOVED: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

impl Rule {
    #[cfg(all(test, feature = "sabotage"))]
    pub(crate) fn holds(self) -> bool {
        REMOVED.get() != Some(self)
    }

    #[cfg(not(all(test, feature = "sabotage")))]
    pub(crate) fn holds(self) -> bool {
        true
    }
}
