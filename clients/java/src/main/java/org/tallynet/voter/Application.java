package org.tallynet.voter;

import java.io.IOException;
import java.util.List;

/**
 * What a {@link Phone} calls during a visit, on the visit's thread. An exception ends the visit.
 * If the process is killed during or just after a call, the next visit repeats the call.
 */
public interface Application {
    /** Receives the labels of each final round, in the order of rounds. */
    void acceptLabels(Labels labels) throws IOException;

    /**
     * Returns one class, or -1 to abstain, for each probe; or null to send no vote in this visit.
     * The phone stores the vote before it sends it, and asks for no second one in that round.
     */
    int[] computeVote(int roundNumber) throws IOException;

    /**
     * A visit asks for no vote, and fails with {@code wrong_task}, in a network whose labels need
     * fewer votes than this.
     */
    default int getMinimumLabelVotes() {
        return 1;
    }

    /** The operator has recovered the network: labels from {@code firstRound} on are void. */
    void discardRounds(int firstRound) throws IOException;

    /** The servers have certified whether the result of a round counts a vote of this phone. */
    default void acceptParticipation(int roundNumber, boolean isCounted) throws IOException {}

    /**
     * The {@code certificates}, each an encoded {@code Signed}, prove that the servers have broken
     * a promise. Send them to the network's operator.
     */
    void reportViolation(String description, List<byte[]> certificates) throws IOException;
}
