package org.tallynet.voter;

/** How a visit has ended. */
public enum Outcome {
    /** A gateway has the ticket, and will have the phone registered. */
    ENROLLING,
    /** The phone has a receipt for its vote in the open round. */
    VOTED,
    /** The receipt is for an earlier vote, for example from before a restore. That vote stands. */
    VOTED_EARLIER,
    /** A round is open, and the application has returned no vote. */
    NOT_VOTED,
    /** The servers have the phone's confirmation of a result that is not final yet. */
    CONFIRMED,
    /** The servers have certified contradicting results. Only their operator can resolve that. */
    FORKED,
    /** No server has completed the visit before its deadline. The next visit continues it. */
    TIMED_OUT
}
