package org.tallynet.voter;

import java.io.IOException;
import java.util.List;

/**
 * What a {@link Phone} calls during a visit, on the visit's thread. An exception ends the visit.
 * If the process is killed during or just after a call, the next visit repeats the call.
 */
public interface Application {
    /**
     * Receives the labels of each final round, in the order of rounds. Fsync what you keep of them
     * before you return: they do not come again.
     */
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

    /**
     * Returns whether it can vote on {@code task}. The task of the {@link Phone} needs no true
     * result. For an announced task, a true result tells the network that this phone is ready.
     */
    default boolean hasTask(Task task) {
        return false;
    }

    /** It has the announced {@code task}. Returns false if it could not vote under these values. */
    default boolean isReadyForTask(Task task, int minimumLabelVotes) {
        return true;
    }

    /** If true, a visit downloads the file of each published task that the application lacks. */
    default boolean acceptsTaskFiles() {
        return false;
    }

    /** Stores the verified file of a published task, if the application can use it. */
    default void acceptTaskFile(Task task, byte[] content) throws IOException {}

    /** The next calls of {@link #getMinimumLabelVotes} and {@link #computeVote} are for it. */
    default void selectTask(Task task) throws IOException {}

    /**
     * The operator has recovered the network: labels from {@code firstRound} on are void. Fsync
     * their removal before you return.
     */
    void discardRounds(int firstRound) throws IOException;

    /** The servers have certified whether the result of a round counts a vote of this phone. */
    default void acceptParticipation(int roundNumber, boolean isCounted) throws IOException {}

    /**
     * The {@code certificates}, each an encoded {@code Signed}, prove that the servers have broken
     * a promise. Send them to the network's operator.
     */
    void reportViolation(String description, List<byte[]> certificates) throws IOException;
}
