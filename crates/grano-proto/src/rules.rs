//! Hooks with which a test takes out one protocol rule, and sees which rare branches ran.
//!
//! Without the `sabotage` feature there is no switch: every rule holds, and marks compile to nothing.

macro_rules! rules {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A rule that some promise depends on.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rule { $($(#[$doc])* $name,)* }

        impl Rule {
            /// Every rule.
            pub const ALL: &[Rule] = &[$(Rule::$name,)*];
        }
    };
}

rules! {
    /// An identifier is never issued twice in a link's life.
    FreshIds,
    /// An identifier works only in the session that it was issued to.
    IdsBelongToSession,
    /// The lease is checked when a method is about to start.
    LeaseAtDelivery,
    /// A link's break is reported only after its fence.
    Fence,
    /// A first flight holds only redemptions, and what is piped on them.
    OnlyRedemptionsInFlight,
    /// It holds no call whose deadline comes before its fence.
    NoDeadlineInFlight,
    /// A link that it makes has its lease from the beacon's birth.
    LeaseFromBeacon,
    /// It is taken only while half of that lease is left.
    FreshBeacon,
    /// It is not taken while there is a link with its node.
    FlightFindsNoLink,
    /// Nor once a hello of its link has been answered.
    FlightOnce,
    /// Its failures say nothing until their certificate has been spent on this link.
    DoubtFlightFailures,
    /// No failure or break is reported while another process may deliver it.
    FlightFence,
    /// Its address gets three times what came from there at most, until it is proved.
    FlightAllowance,
    /// A session's break is reported only once the other side confirms it.
    ConfirmSessionBreak,
    /// A link withdraws its clearance before it keeps a queued message from starting.
    WithdrawClearance,
    /// Frames of a broken session are dropped.
    DropStaleFrames,
    /// Queued messages of a broken session are not delivered.
    PurgeQueues,
    /// A batch is accepted once.
    DropDuplicateBatches,
    /// An acknowledgement must match the hashes of the batches that it covers.
    CheckDigest,
    /// A gifter holds its import until the certificate has expired.
    HoldUntilExpiry,
    /// A broken session's exports stay redeemable for a certificate's lifetime.
    Linger,
    /// A certificate is spent when it is redeemed.
    SpendOnce,
    /// Only the named recipient redeems.
    CheckRecipient,
    /// An expired certificate is refused.
    CheckExpiry,
    /// A certificate's signature is checked.
    CheckSignature,
    /// A recipient gets through only behind the gifter's earlier messages.
    Barrier,
    /// Declined messages are sent again ahead of newer ones.
    ResendInOrder,
    /// A call never overtakes one that waits for credit.
    WaitInOrder,
    /// Gates are checked at delivery.
    GateAtDelivery,
    /// A reference that an object gives to itself keeps the gates of the message being served.
    SelfKeepsGates,
    /// Closing a gate closes every set of gates that has it.
    CloseWholeSet,
    /// What a call through a membrane returns is behind that membrane.
    GateResults,
    /// So is whatever a returned promise comes to stand for.
    GateResolutions,
    /// So is what is sent to a reference that came in through one.
    GateNotices,
    /// So is another peer's object.
    GateOthers,
    /// A host asks a gate's maker before it honours a certificate that names the gate.
    AskMaker,
    /// A held gate closes when its term is not renewed.
    HeldGatesLapse,
    /// An echo renews held gates only once every earlier Close has arrived.
    RenewAfterCloses,
    /// A node renews no gate of a leadership that may have been replaced.
    RenewWhileLeading,
    /// A held gate expires with the original.
    HeldGatesExpire,
    /// A revocation waits until each holder has answered, or its term has run out.
    AwaitHolders,
    /// No gate is held before its ledger's successor is sure to learn of that.
    MarkBeforeLending,
    /// Whoever names a gate keeps it for a certificate's lifetime.
    KeepNamedGates,
    /// A reference that goes back through the membrane that it came out of is what it was.
    Restore,
    /// Only at the very object that handed it out.
    RestoreToGiverOnly,
    /// Any other object only borrows it, until its call ends.
    BorrowForOneCall,
    /// It regains the guard that it had.
    RestoreGuard,
    /// A host undoes a crossing only for the peer that made it.
    UndoForGiverOnly,
    /// And only if that peer asks from the same node.
    UndoAtGiversNodeOnly,
    /// A method starts only if every role on its reference allows it.
    CheckEveryRole,
    /// A reference that is narrowed again keeps its earlier limits.
    AddLimits,
    /// No peer's removal closes a role, which all peers share.
    LimitsHaveNoMaker,
    /// A narrowing is never part of a crossing that can be undone.
    NarrowingStandsAlone,
    /// A crossing names its membrane's limits.
    NameLimits,
    /// An expiry is given on the host's clock.
    ExpiryOnHostsClock,
    /// A call through a role restores nothing.
    RoleRestoresNothing,
    /// A role that is put on a reference which has it already does not come off with an earlier crossing.
    RoleOutlastsRestoring,
    /// A host's own gate that another node names is only claimed.
    OwnGateIsClaimed,
    /// So is a held gate, unless its maker names it.
    OnlyMakerProves,
    /// A maker names a gate that it has only as a claim by its stand-in.
    NameClaimsAsStandIns,
    /// A part of a set of gates keeps their claims.
    PartsKeepClaims,
    /// So does a note's guard.
    NotesKeepClaims,
    /// A late reply does not cross a closed gate.
    CutLateReplies,
    /// Nor does it cross one whose ledger lacks its lease.
    LateRepliesAwaitLease,
    /// What a promise settles on is judged like a late reply.
    JudgeResolutions,
    /// A call that closes a gate is excused from that gate alone.
    ExcuseOwnGateOnly,
    /// A removed peer gives no late reply to a caller on its own node.
    CutNeighboursReplies,
    /// A guard that ends with no revocation breaks only after its earlier messages have started.
    GuardBreaksLast,
    /// A reference that came in through a membrane carries no messages once that has closed.
    GuardArguments,
    /// Nor does it while the membrane's ledger lacks its lease.
    GuardAwaitsLease,
    /// It is not passed on as an argument to another peer than its host.
    KeepGuardedArguments,
    /// Nor is a promise that settles on it.
    KeepGuardedResolutions,
    /// Another node's object keeps its guard in a result that goes to the same peer.
    OwnResultsKeepGuards,
    /// Whoever gets a reference that was guarded checks that guard too.
    InheritGuards,
    /// A call that is made for a shared call says so, and nothing is minted for it that would outlast the share.
    FlagSharedCalls,
    /// So it is with a task that a shared call starts.
    FlagSharedTasks,
    /// Nothing passes a message that waits for a ledger's lease at its object.
    LeaseHoldsObject,
    /// An export stays until every sending of it has been released.
    CountReleases,
    /// A message waits for its predecessor.
    AwaitPredecessor,
    /// Ordered frames wait for every earlier batch.
    OrderedFrames,
    /// Messages on an adopted answer's object go behind those that were piped on the answer.
    FollowPiped,
    /// A reference is not passed on ahead of its giver's messages that wait for credit.
    PassInTurn,
    /// A new session's frames go behind the end of the last one between the same peers.
    FollowBreak,
    /// However far behind a node says that it is, output waits for a small part of the lease.
    BoundHold,
    /// So does a probe.
    BoundPatience,
    /// A step on a link that rests brings its deadline up to date.
    StepsReviewRest,
    /// A link's rest ends when one of its certificates expires.
    RestEndsWithPins,
    /// A stamp counts only once every earlier batch has arrived.
    StampsInOrder,
    /// A name is repeated in each batch that uses it, until it is acknowledged.
    RepeatNames,
    /// A call that is cancelled or late does not start.
    CheckCancelled,
    /// Promises that wait for each other break.
    BreakPromiseCycles,
    /// A message waits behind an earlier one whose certificates are still being made.
    KeepPlace,
    /// When a promise's lane joins its import's, the next message follows the last batch of both.
    MergeLanes,
    /// A certificate's expiry is judged when it is spent, and not only before its signature is checked.
    ExpiryAtSpending,
    /// A gate that two givers name is held once.
    OneHold,
    /// An object that is sent twice in a session is exported once, whichever link has noted its slot.
    OneExport,
    /// A quota counts what every worker has taken.
    SumEveryWorker,
    /// A message is queued at the worker that has claimed its object.
    ClaimObjects,
    /// A worker takes in what others have left for it before it queues another message.
    OpenMailFirst,
    /// A step on a link comes after those that other workers have left for it.
    EmptyTrayFirst,
    /// A sender who is shut counts the one-way messages that have been left for her link.
    ShutEmptiesTray,
    /// A promise settles on an import only behind the messages that have been left for that.
    SettleBehindTray,
    /// A message does not start at a free object ahead of that one's backlog.
    QueueBehindBacklog,
    /// No turn starts at a paused object.
    PauseHoldsObject,
    /// A message that has been cleared is checked again just before its method.
    LastCheck,
    /// A revocation waits for the turns that were cleared before it.
    AwaitClearedTurns,
    /// So does a peer's removal.
    RemovalAwaitsTurns,
    /// A method that blocks its thread holds up no other object of its peer.
    NeighboursGoOn,
    /// A one-way forward that ends with any error is lost, even with that of a failed promise.
    FailedForwardIsLost,
    /// So is one whose answer a revoked share has withheld.
    WithheldForwardIsLost,
    /// A forward waits until its caller's earlier ones have started at any other target.
    OneTargetAtATime,
    /// A forward does not start once its caller's session has ended.
    ForwardEndsWithSession,
    /// She is told of a session's break only when other nodes have stopped starting its forwards.
    BreakAwaitsForwards,
    /// A forward waits until its caller has heard that an earlier one was refused.
    ForwardAwaitsRefusal,
    /// A break does not say that the rest did not start while a one-way message is starting, or is being forwarded.
    UndecidedIsInexact,
    /// Nor does a Goodbye, to a node that lacks a batch with word of one.
    GoodbyeAwaitsWords,
    /// A reply does not pass word that a one-way message of its session was lost.
    ReplyFollowsLoss,
    /// A hold finishes the messages that a recipient could overtake at the next home.
    FinishUnderBarrier,
    /// That includes those ahead of a neighbour who has yet to see the reference that he has been sent.
    FinishBehindNeighbour,
    /// It goes back for such a one-way message, even if it had meant to leave it.
    OweUnfinished,
    /// Its cut drops the methods of the objects that the next home will bring back.
    EndMethodsAtCut,
    /// No tenant comes or goes while its ledger is being passed on.
    FixedTenants,
    /// It honours no certificate whose giver has messages that it may leave.
    RefuseLateHandOff,
    /// An import whose host is leaving is handed on only once that has moved or has stayed.
    HandOffAwaitsMove,
    /// A call that has started is failed before Moved, and so not sent again.
    InterruptBeforeMoved,
    /// So is word of the one-way messages that have started.
    WordsBeforeMoved,
    /// A pass works once.
    PassWorksOnce,
}

#[cfg(feature = "sabotage")]
mod switch {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;
    use std::sync::LazyLock;

    use super::Rule;

    /// The rule that `GRANO_REMOVE_RULE` takes out of the whole process.
    static NAMED: LazyLock<Option<Rule>> = LazyLock::new(|| {
        let name = std::env::var("GRANO_REMOVE_RULE").ok()?;
        let rule = Rule::ALL.iter().find(|rule| format!("{rule:?}") == name);
        Some(*rule.expect("GRANO_REMOVE_RULE names a rule"))
    });

    thread_local! {
        pub(super) static REMOVED: Cell<Option<Rule>> = Cell::new(*NAMED);
        pub(super) static MARKS: RefCell<BTreeMap<&'static str, u64>> = RefCell::default();
    }

    /// Takes `rule` out on this thread, and puts back any other.
    pub fn remove(rule: Option<Rule>) {
        REMOVED.set(rule);
    }

    /// How often each rare branch ran on this thread since the last call.
    pub fn take_marks() -> BTreeMap<&'static str, u64> {
        MARKS.take()
    }
}

#[cfg(feature = "sabotage")]
pub use switch::{remove, take_marks};

impl Rule {
    /// False only while a test has taken it out.
    #[inline(always)]
    pub fn holds(self) -> bool {
        #[cfg(feature = "sabotage")]
        return switch::REMOVED.get() != Some(self);
        #[cfg(not(feature = "sabotage"))]
        true
    }
}

/// Counts a rare branch, for a test that checks its own reach.
#[inline(always)]
pub fn mark(_branch: &'static str) {
    #[cfg(feature = "sabotage")]
    switch::MARKS.with_borrow_mut(|marks| *marks.entry(_branch).or_default() += 1);
}
